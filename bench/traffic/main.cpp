// banyan-traffic: benchmarks of messages and barriers. Rank 0 prints one line for each case.
#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "cases.hpp"

namespace banyan::bench {
namespace {

constexpr const char* kCrashCaseName = "relay_crash";

struct Options {
  SuiteOptions suite;
  std::vector<std::string> case_names;
  uint64_t duration_ms = 1000;

  bool selects_case(const std::string& name) const {
    return case_names.empty() || std::ranges::count(case_names, name) > 0;
  }
};

void define_options(CLI::App& app, Options& options) {
  app.add_option("--cases", options.case_names, "Names of the cases to run; default all")
      ->delimiter(',');
  app.option_defaults()->always_capture_default();
  app.add_option("--duration-ms", options.duration_ms, "Of each case")
      ->check(CLI::Range(1, 3'600'000));
  app.add_option("--interface", options.suite.interface,
                 "Name or CIDR block of the TCP references");
  app.add_option("--first-port", options.suite.first_port,
                 "Lowest port of the TCP references; 0 for any");
  app.add_option("--radix", options.suite.radix, "As given to `banyan run`")
      ->check(CLI::Range(2, 1024));
  app.add_option("--window", options.suite.max_probe_count,
                 "Unanswered batches per rank in a flood; a batch is 128 x 64 B or 4 x 16 KiB")
      ->check(CLI::PositiveNumber);
  app.add_option("--seed", options.suite.seed, "Of the random destinations");
}

void report_case(const Job& job, Group& group, const std::string& name, Measurement measurement) {
  measurement.merge_ranks(group);
  if (job.get_info().rank != 0) return;
  fmt::print("{:27} {}\n", name, measurement.format_fields());
  std::fflush(stdout);
}

void run_suite(const Options& options) {
  Job job;
  Suite suite(job, options.suite);
  const std::vector<Case> cases = suite.list_cases();
  for (const std::string& name : options.case_names) {
    if ((name != kCrashCaseName || !suite.has_relay()) &&
        std::ranges::count(cases, name, &Case::name) == 0) {
      throw std::runtime_error(fmt::format("--cases: this job has no case '{}'", name));
    }
  }
  Group group(job.get_all_ranks());
  const uint64_t duration_ns = options.duration_ms * 1'000'000;
  for (const Case& entry : cases) {
    if (!options.selects_case(entry.name)) continue;
    entry.run(duration_ns / 8);  // opens the links
    group.run_barrier();
    report_case(job, group, entry.name, entry.run(duration_ns));
  }
  if (suite.has_relay() && options.selects_case(kCrashCaseName)) {
    Group survivors(suite.get_survivors());
    report_case(job, survivors, kCrashCaseName, suite.run_relay_crash(duration_ns));
  }
  if (job.get_info().rank == 0) fmt::print("all messages verified\n");
  check_status(banyan_finalize(), "banyan_finalize");
}

}  // namespace
}  // namespace banyan::bench

int main(int argc, char** argv) try {
  CLI::App app("Measures messages and barriers. Start it with `banyan run --ppn 4`.");
  banyan::bench::Options options;
  define_options(app, options);
  CLI11_PARSE(app, argc, argv);
  run_suite(options);
} catch (const std::exception& error) {
  banyan_abort(EXIT_FAILURE, error.what());
}
