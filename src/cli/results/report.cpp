#include "cli/results/report.hpp"

#include <sys/stat.h>

#include <cerrno>
#include <nlohmann/json.hpp>
#include <system_error>

#include "cli/text/usage_error.hpp"
#include "core/job/job_protocol.hpp"
#include "core/topology/job_map.hpp"
#include "os/io/io.hpp"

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

Json convert_child(const wire::ChildResultT& child) {
  return {{"index", child.index},
          {"parent_index", child.parent_index},
          {"parent_rank", child.parent_rank},
          {"program", child.program},
          {"rank_count", child.rank_count},
          {"nodes", IndexSet::from_wire(child.nodes).to_vector()},
          {"has_started", child.has_started},
          {"exit_status", child.exit_status},
          {"reason", child.reason},
          {"dead_ranks", IndexSet::from_wire(child.dead_ranks).to_vector()}};
}

void add_run_details(const wire::JobFinishedT& job, Json& result) {
  constexpr double kMicrosecondsPerSecond = 1e6;
  result["cpu_time_s"] = static_cast<double>(job.cpu_time_us) / kMicrosecondsPerSecond;
  result["peak_memory_bytes"] = job.peak_memory_bytes;
  result["largest_ranks"] = Json::array();
  for (size_t index = 0; index < job.largest_ranks.size(); ++index) {
    result["largest_ranks"].push_back(
        {{"rank", job.largest_ranks[index].rank()},
         {"host", job.largest_rank_hosts.at(index)},
         {"peak_memory_bytes", job.largest_ranks[index].peak_bytes()}});
  }
  result["rank_states"] = job.rank_states;
  result["attempt_count"] = job.attempt_count;
  result["warnings"] = job.warnings;
  result["child_count"] = job.child_count;
  result["child_cpu_time_s"] = static_cast<double>(job.child_cpu_time_us) / kMicrosecondsPerSecond;
  result["children"] = Json::array();
  for (const auto& child : job.children) result["children"].push_back(convert_child(child));
}

// The nodes of the last attempt, or the submitted ones if the job never had nodes.
IndexSet get_job_nodes(const wire::JobFinishedT& job, const JobMap& submitted_map) {
  return job.nodes.empty() ? submitted_map.get_all_nodes() : IndexSet::from_wire(job.nodes);
}

// A daemon's counters cover all of its jobs, so members that share a node with an earlier one are
// left out of the totals, and the root is counted once.
wire::JobFinishedT combine_members(const LaunchPlan& plan, const RunResult& result) {
  wire::JobDrainedT daemons;
  wire::JobDrainedT root;
  IndexSet counted_nodes;
  IndexSet all_nodes;
  wire::JobFinishedT combined;
  std::map<Rank, std::string> rank_hosts;
  Rank first_rank = 0;
  for (const JobPlan& member : plan.jobs) {
    wire::JobFinishedT job = result.get_job_result(member.spec.job_id);
    const JobMap map = JobMap::from_blocks(member.spec.map).value();
    merge_drained_votes(root, {.maximum = job.root});
    merge_drained_votes(daemons, {.maximum = job.daemon_maximum});
    const IndexSet nodes = get_job_nodes(job, map);
    all_nodes |= nodes;
    if ((counted_nodes & nodes).empty()) {
      counted_nodes |= nodes;
      merge_drained_votes(daemons,
                          {.totals = combine_statistics(job.totals, job.root, std::minus<>())});
    }
    for (const wire::IndexRange& range : job.dead_ranks) {
      combined.dead_ranks.emplace_back(first_rank + range.first(), range.count());
    }
    wire::JobDrainedT usage{.cpu_time_us = job.cpu_time_us,
                            .peak_memory_bytes = job.peak_memory_bytes};
    for (size_t index = 0; index < job.largest_ranks.size(); ++index) {
      const wire::RankMemory& entry = job.largest_ranks[index];
      usage.largest_ranks.emplace_back(entry.peak_bytes(), first_rank + entry.rank(), entry.node());
      rank_hosts[first_rank + entry.rank()] = job.largest_rank_hosts.at(index);
    }
    merge_drained_votes(daemons, usage);
    combined.attempt_count = std::max(combined.attempt_count, job.attempt_count);
    combined.child_count += job.child_count;
    combined.child_cpu_time_us += job.child_cpu_time_us;
    if (!plan.is_ensemble) {
      combined.children = std::move(job.children);
      combined.rank_states = job.rank_states;
      combined.job_id = job.job_id;
      combined.warnings = job.warnings;
    }
    first_rank += map.get_rank_count();
  }
  combined.node_count = all_nodes.size();
  combined.cpu_time_us = daemons.cpu_time_us;
  combined.peak_memory_bytes = daemons.peak_memory_bytes;
  combined.largest_ranks = daemons.largest_ranks;
  for (const wire::RankMemory& entry : daemons.largest_ranks) {
    combined.largest_rank_hosts.push_back(rank_hosts.at(entry.rank()));
  }
  combined.root = root.maximum;
  combined.daemon_maximum = daemons.maximum;
  combined.totals = combine_statistics(daemons.totals, root.maximum, std::plus<>());
  return combined;
}

Json convert_result(const wire::JobFinishedT& job) {
  Json result{{"job_id", job.job_id == 0 ? Json() : Json(std::to_string(job.job_id))},
              {"exit_status", job.exit_status},
              {"reason", job.reason},
              {"node_count", job.node_count},
              {"rank_count", job.rank_count},
              {"dead_ranks", IndexSet::from_wire(job.dead_ranks).to_vector()},
              {"totals", convert_statistics(job.totals)},
              {"root", convert_statistics(job.root)},
              {"daemon_maximum", convert_statistics(job.daemon_maximum)}};
  add_run_details(job, result);
  return result;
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
                       {"node_count", get_job_nodes(job, map).size()},
                       {"dead_ranks", IndexSet::from_wire(job.dead_ranks).to_vector()}});
    add_run_details(job, members.back());
  }
  return members;
}

}  // namespace

ReportFile::ReportFile(std::string_view option_name, std::string path, const TimeLimit& time_limit)
    : option_name_(option_name),
      path_(std::move(path)),
      file_(open_result_file(path_, time_limit)) {
  if (!file_) {
    throw UsageError("{}: cannot write {}: {}", option_name, path_,
                     std::generic_category().message(errno));
  }
}

void ReportFile::check_separate(const OutputFiles& output_files,
                                const std::optional<ReportFile>& other) const {
  if (output_files.contains_file(file_.get())) {
    throw UsageError("{}: {} is also the file of --output or --error", option_name_, path_);
  }
  if (other && os::is_same_regular_file(file_.get(), other->file_.get())) {
    throw UsageError("{}: {} is also the file of {}", option_name_, path_, other->option_name_);
  }
}

void ReportFile::check_separate(const wire::JobFinishedT& result) const {
  if (is_standard_stream(file_.get())) return;
  for (const std::string& pattern : result.output_patterns) {
    for (uint32_t retry_count = 0; retry_count < std::max(result.attempt_count, 1U);
         ++retry_count) {
      if (!matches_output_pattern(pattern + get_retry_suffix(retry_count), path_)) continue;
      throw UsageError("{}: {} is also the file of --output or --error of job {}", option_name_,
                       path_, result.job_id);
    }
  }
}

void ReportFile::truncate_file() {
  if (truncate_result_file(file_.get())) return;
  throw std::system_error(errno, std::generic_category(), "cannot truncate " + path_);
}

void ReportFile::write_content(const std::string& content, const StallHandler& on_stall) {
  struct stat status {};
  if (::fstat(file_.get(), &status) == 0 && S_ISREG(status.st_mode) && status.st_size > 0 &&
      !is_standard_stream(file_.get())) {
    throw std::system_error(EEXIST, std::generic_category(),
                            fmt::format("{}: another process has written {}", option_name_, path_));
  }
  int error_number = os::write_fully(file_.get(), content + '\n', on_stall);
  if (error_number == EAGAIN) {
    throw std::runtime_error(
        fmt::format("{}: {} is blocked; discarding the rest", option_name_, path_));
  }
  if (::close(file_.release()) != 0 && error_number == 0) error_number = errno;
  if (error_number == 0) return;
  throw std::system_error(error_number, std::generic_category(), "cannot write " + path_);
}

std::string format_report(const Placement& placement, const LaunchPlan& plan,
                          const RunResult& result,
                          std::chrono::steady_clock::time_point start_time) {
  Json phases = Json::object();
  for (const PhaseEnd& phase : result.phases) {
    phases[phase.get_name()] = std::chrono::duration<double>(phase.time - start_time).count();
  }
  wire::JobFinishedT job = combine_members(plan, result);
  job.exit_status = result.outcome.exit_status;
  job.reason = result.outcome.reason;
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
