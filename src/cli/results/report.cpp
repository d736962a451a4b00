#include "cli/results/report.hpp"

#include <cerrno>
#include <nlohmann/json.hpp>
#include <system_error>

#include "cli/usage_error.hpp"
#include "core/job/job_protocol.hpp"
#include "core/topology/job_map.hpp"

namespace banyan::cli {
namespace {

using Json = nlohmann::ordered_json;

Json convert_statistics(const wire::Statistics& statistics) {
  return {{"bytes_sent", statistics.bytes_sent()},
          {"bytes_received", statistics.bytes_received()},
          {"connections_opened", statistics.connections_opened()},
          {"resent_messages", statistics.resent_messages()},
          {"peak_memory_bytes", statistics.peak_memory_bytes()}};
}

// A daemon's counters cover all of its jobs, so members that share a node with an earlier one are
// left out of the totals, and the root is counted once.
wire::JobFinishedT combine_members(const LaunchPlan& plan, const RunResult& result) {
  wire::JobDrainedT daemons;
  wire::JobDrainedT root;
  IndexSet counted_nodes;
  wire::JobFinishedT combined;
  Rank first_rank = 0;
  for (const JobPlan& member : plan.jobs) {
    const wire::JobFinishedT job = result.get_job_result(member.spec.job_id);
    const JobMap map = JobMap::from_blocks(member.spec.map).value();
    merge_drained_votes(root, {.maximum = job.root});
    merge_drained_votes(daemons, {.maximum = job.daemon_maximum});
    if ((counted_nodes & map.get_all_nodes()).empty()) {
      counted_nodes |= map.get_all_nodes();
      merge_drained_votes(daemons,
                          {.totals = combine_statistics(job.totals, job.root, std::minus<>())});
    }
    for (const wire::IndexRange& range : job.dead_ranks) {
      combined.dead_ranks.emplace_back(first_rank + range.first(), range.count());
    }
    first_rank += map.get_rank_count();
  }
  combined.root = root.maximum;
  combined.daemon_maximum = daemons.maximum;
  combined.totals = combine_statistics(daemons.totals, root.maximum, std::plus<>());
  return combined;
}

Json convert_result(const wire::JobFinishedT& job) {
  return {{"exit_status", job.exit_status},
          {"reason", job.reason},
          {"node_count", job.node_count},
          {"rank_count", job.rank_count},
          {"dead_ranks", IndexSet::from_wire(job.dead_ranks).to_vector()},
          {"totals", convert_statistics(job.totals)},
          {"root", convert_statistics(job.root)},
          {"daemon_maximum", convert_statistics(job.daemon_maximum)}};
}

// A reason may quote a path that is not UTF-8.
std::string format_json(const Json& report) {
  return report.dump(2, ' ', false, Json::error_handler_t::replace);
}

Json convert_members(const LaunchPlan& plan, const RunResult& result) {
  Json members = Json::array();
  for (const JobPlan& member : plan.jobs) {
    const wire::JobFinishedT job = result.get_job_result(member.spec.job_id);
    const JobMap map = JobMap::from_blocks(member.spec.map).value();
    members.push_back({{"index", member.spec.member_index},
                       {"exit_status", job.exit_status},
                       {"reason", job.reason},
                       {"rank_count", map.get_rank_count()},
                       {"node_count", map.get_all_nodes().size()},
                       {"dead_ranks", IndexSet::from_wire(job.dead_ranks).to_vector()}});
  }
  return members;
}

}  // namespace

ReportFile::ReportFile(std::string_view option_name, std::string path)
    : path_(std::move(path)), file_(path_) {
  if (!file_) {
    throw UsageError("{}: cannot write {}: {}", option_name, path_,
                     std::generic_category().message(errno));
  }
}

void ReportFile::write_content(const std::string& content) {
  file_ << content << '\n';
  file_.close();
  if (!file_) throw std::system_error(errno, std::generic_category(), "cannot write " + path_);
}

std::string format_report(const Placement& placement, const LaunchPlan& plan,
                          const RunResult& result,
                          std::chrono::steady_clock::time_point start_time) {
  Json phases = Json::object();
  for (const PhaseEnd& phase : result.phases) {
    phases[phase.name] = std::chrono::duration<double>(phase.time - start_time).count();
  }
  wire::JobFinishedT job = combine_members(plan, result);
  job.exit_status = result.outcome.exit_status;
  job.reason = result.outcome.reason;
  job.node_count = placement.node_hosts.size();
  job.rank_count = placement.rank_count;
  Json report = convert_result(job);
  report["phases"] = phases;
  if (plan.is_ensemble) report["members"] = convert_members(plan, result);
  return format_json(report);
}

std::string format_report(const wire::JobFinishedT& result) {
  return format_json(convert_result(result));
}

}  // namespace banyan::cli
