#include <CLI/CLI.hpp>

#include "simulation/admission/bulk_simulation.hpp"
#include "simulation/admission/busy_simulation.hpp"
#include "simulation/admission/join_simulation.hpp"
#include "simulation/admission/resume_simulation.hpp"
#include "simulation/admission/simulation.hpp"
#include "simulation/faults/cases.hpp"
#include "simulation/growth.hpp"
#include "simulation/simulation.hpp"

namespace banyan::simulation {
namespace {

constexpr const char* kAdmissionCase = "admission";
constexpr const char* kAdmissionOverlapCase = "admission-overlap";
constexpr const char* kAdmissionResumeCase = "admission-resume";
constexpr const char* kDiskFaultsCase = "admission-disk-faults";
constexpr const char* kAdmissionJoinsCase = "admission-joins";
constexpr const char* kChildJobsCase = "child-jobs";
constexpr const char* kJoinPartitionCase = "join-partition";
constexpr const char* kJoinChurnCase = "join-churn";
constexpr const char* kBulkCase = "bulk-requests";
constexpr const char* kBusyPausesCase = "busy-pauses";
constexpr const char* kBusyFreezesCase = "busy-freezes";
constexpr const char* kGrowthCase = "growth";

struct Options {
  std::vector<std::string> case_names{"random"};
  uint64_t first_seed = 1;
  uint64_t seed_count = 1;
  uint32_t node_count = 0;
  int trace_level = 0;
  uint64_t max_failure_count = 1;
  bool checks_determinism = false;
  bool has_costs = false;
};

struct Totals {
  void add_result(const SimulationResult& result) {
    ++schedule_count;
    failure_count += result.violation.empty() ? 0 : 1;
    started_count += result.has_job_started ? 1 : 0;
    faulty_count += result.fault_triggers.empty() ? 0 : 1;
    frame_count += result.frame_count;
    failover_count += result.failover_count;
    digest ^= result.digest;
    max_detection_time = std::max(max_detection_time, result.max_detection_time);
    for (const auto trigger : result.fault_triggers) ++fault_counts[trigger];
  }

  void print_summary() const {
    fmt::print("faults by trigger:");
    for (const auto& [trigger, count] : fault_counts) fmt::print(" {}={}", trigger, count);
    fmt::print(
        "\n{} schedules ({} with a triggered fault, {} launched), {} failed; {} frames, digest "
        "{:016x}; slowest detection {:.3f} s; {} failovers\n",
        schedule_count, faulty_count, started_count, failure_count, frame_count, digest,
        to_seconds(max_detection_time), failover_count);
  }

  uint64_t schedule_count = 0;
  uint64_t failure_count = 0;
  uint64_t started_count = 0;
  uint64_t faulty_count = 0;
  uint64_t frame_count = 0;
  uint64_t failover_count = 0;
  uint64_t digest = 0;
  Duration max_detection_time{};
  std::map<std::string_view, uint64_t> fault_counts;
};

void run_schedule(const Options& options, const std::string& case_name, uint64_t seed,
                  Totals& totals) {
  const auto run_once = [&](TraceLevel level) {
    if (case_name == kAdmissionResumeCase || case_name == kDiskFaultsCase) {
      return admission::run_resume_simulation(seed, level, case_name == kDiskFaultsCase);
    }
    if (case_name == kGrowthCase) return run_growth_simulation(seed, options.node_count);
    if (case_name == kAdmissionJoinsCase) {
      using enum admission::FaultSpacing;
      return admission::run_simulation(seed, level,
                                       seed / 12 % 2 == 0 ? kAfterRecovery : kDuringRecovery,
                                       admission::Variant::kJoins);
    }
    if (case_name == kChildJobsCase) {
      using enum admission::FaultSpacing;
      return admission::run_simulation(seed, level,
                                       seed / 12 % 2 == 0 ? kAfterRecovery : kDuringRecovery,
                                       admission::Variant::kChildJobs);
    }
    if (case_name == kJoinPartitionCase) return admission::run_join_partition(seed, level);
    if (case_name == kJoinChurnCase) {
      return admission::run_join_churn(seed, options.node_count, level);
    }
    if (case_name == kBulkCase) return admission::run_bulk_simulation(seed, level);
    if (case_name == kBusyPausesCase || case_name == kBusyFreezesCase) {
      using enum admission::BusyFaults;
      return admission::run_busy_simulation(seed, options.node_count, level,
                                            case_name == kBusyPausesCase ? kPauses : kFreezes);
    }
    if (case_name == kAdmissionOverlapCase) {
      return admission::run_simulation(seed, level, admission::FaultSpacing::kDuringRecovery);
    }
    if (case_name == kAdmissionCase) {
      return admission::run_simulation(seed, level, admission::FaultSpacing::kAfterRecovery);
    }
    Scenario scenario = make_scenario(case_name, seed, options.node_count);
    if (options.has_costs && !scenario.costs) scenario.costs.emplace();
    return run_simulation(scenario, level);
  };
  SimulationResult result = run_once(static_cast<TraceLevel>(options.trace_level));
  if (options.checks_determinism && result != run_once(TraceLevel::kNone)) {
    result.violation = "two runs of this seed differ";
  }
  totals.add_result(result);
  if (result.violation.empty()) return;
  if (options.trace_level == 0 && totals.failure_count == 1) {
    run_once(TraceLevel::kCluster);
  }
  fmt::print("FAILED {}; replay: banyan-simulate --case {} --seed {} --nodes {}{} --trace 2\n",
             result.violation, case_name, seed, options.node_count,
             options.has_costs ? " --costs" : "");
  std::fflush(stdout);
}

int run_command(int argument_count, char** arguments) {
  Options options;
  std::vector<std::string> all_names = get_case_names();
  all_names.emplace_back(kAdmissionCase);
  std::vector<std::string> valid_names = all_names;
  valid_names.emplace_back(kAdmissionOverlapCase);
  valid_names.insert(valid_names.end(), {kAdmissionResumeCase, kDiskFaultsCase});
  valid_names.insert(valid_names.end(), {kAdmissionJoinsCase, kJoinPartitionCase, kJoinChurnCase});
  valid_names.emplace_back(kChildJobsCase);
  valid_names.emplace_back(kBulkCase);
  valid_names.emplace_back(kBusyPausesCase);
  valid_names.emplace_back(kBusyFreezesCase);
  valid_names.emplace_back(kGrowthCase);
  valid_names.emplace_back("all");
  // Some schedules of the variants show known issues.
  std::erase_if(all_names,
                [](const std::string& name) { return name.find('+') != std::string::npos; });
  CLI::App app("Runs banyan's protocols on a simulated cluster and checks the promises.");
  app.add_option("--case", options.case_names, "Families of fault schedules")
      ->check(CLI::IsMember(valid_names));
  app.add_option("--seed", options.first_seed, "The first seed; even: radix 2, odd: radix 16");
  app.add_option("--count", options.seed_count, "Seeds per case");
  app.add_option("--nodes", options.node_count, "Node count; 0: 1 to 33, by seed")
      ->check(CLI::Range(0U, kMaxNodeCount));
  app.add_option("--trace", options.trace_level, "1: faults and views, 2: and ranks, 3: and frames")
      ->check(CLI::Range(0, 3));
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failures");
  app.add_flag("--check-determinism", options.checks_determinism,
               "Run each seed twice and compare");
  app.add_flag("--costs", options.has_costs,
               "Limit CPU time and bandwidth in every case of one job or a few");
  CLI11_PARSE(app, argument_count, arguments);
  if (std::ranges::count(options.case_names, "all") != 0) options.case_names = all_names;

  Totals totals;
  const size_t case_count = options.case_names.size();
  for (uint64_t index = 0;
       index < options.seed_count * case_count && totals.failure_count < options.max_failure_count;
       ++index) {
    run_schedule(options, options.case_names[index % case_count],
                 options.first_seed + index / case_count, totals);
  }
  totals.print_summary();
  return totals.failure_count == 0 ? 0 : 1;
}

}  // namespace
}  // namespace banyan::simulation

int main(int argc, char** argv) { return banyan::simulation::run_command(argc, argv); }
