#include "cli/resident/job_list.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "cli/resident/tree_client.hpp"
#include "cli/text/printable_text.hpp"
#include "core/base/host_ranges.hpp"
#include "core/base/utc_time.hpp"
#include "os/io/system_error.hpp"

namespace banyan::cli {
namespace {

using Json = nlohmann::ordered_json;
using Hosts = std::vector<std::string>;

constexpr size_t kMaxHostRangeCount = 2;

Hosts list_hosts(const wire::JobSummaryT& job, const Hosts& tree_hosts) {
  Hosts hosts;
  for (const NodeIndex node : IndexSet::from_wire(job.nodes).to_vector()) {
    if (node < tree_hosts.size()) hosts.push_back(tree_hosts[node]);
  }
  return hosts;
}

Json convert_time(int64_t time_ms) {
  if (time_ms == 0) return {};
  return format_utc_time(std::chrono::milliseconds(time_ms));
}

Json convert_job(const wire::JobSummaryT& job, const Hosts& tree_hosts) {
  const bool is_finished = job.end_time_ms != 0;
  return {{"job_id", std::to_string(job.job_id)},
          {"name", job.name},
          {"program", job.program},
          {"member_index", job.member_index},
          {"phase", job.phase},
          {"is_detached", job.is_detached},
          {"rank_count", job.rank_count},
          {"priority", job.priority},
          {"pending_dependency_count", job.pending_dependency_count},
          {"attempt_count", job.attempt_count},
          {"nodes", IndexSet::from_wire(job.nodes).to_vector()},
          {"hosts", list_hosts(job, tree_hosts)},
          {"submission_time", convert_time(job.submission_time_ms)},
          {"start_time", convert_time(job.start_time_ms)},
          {"end_time", convert_time(job.end_time_ms)},
          {"exit_status", is_finished ? Json(job.exit_status) : Json()},
          {"reason", is_finished ? Json(job.reason) : Json()}};
}

// Without the year and the fraction of a second.
std::string format_time(int64_t time_ms) {
  if (time_ms == 0) return "-";
  const std::string text = format_utc_time(std::chrono::milliseconds(time_ms));
  const size_t start = text.find('-') + 1;
  return text.substr(start, text.find('.') - start) + 'Z';
}

void print_table(const std::vector<wire::JobSummaryT>& jobs, const Hosts& tree_hosts) {
  constexpr std::string_view kRow =
      "{:<20}  {:<12}  {:>6}  {:<9}  {:>8}  {:<15}  {:<15}  {:<15}  {:<12}  {}\n";
  fmt::print(kRow, "JOB", "NAME", "MEMBER", "PHASE", "ATTEMPTS", "SUBMITTED", "STARTED", "ENDED",
             "HOSTS", "STATUS");
  for (const wire::JobSummaryT& job : jobs) {
    const std::string hosts = format_host_ranges(list_hosts(job, tree_hosts), kMaxHostRangeCount);
    std::string outcome = job.end_time_ms == 0 ? "-" : std::to_string(job.exit_status);
    if (job.pending_dependency_count != 0) {
      outcome += fmt::format(" after {} other job(s)", job.pending_dependency_count);
    }
    if (!job.reason.empty()) outcome += " " + job.reason.substr(0, job.reason.find('\n'));
    fmt::print(kRow, job.job_id, replace_control_characters(job.name), job.member_index, job.phase,
               job.attempt_count, format_time(job.submission_time_ms),
               format_time(job.start_time_ms), format_time(job.end_time_ms),
               hosts.empty() ? "-" : hosts, replace_control_characters(outcome));
  }
}

}  // namespace

std::vector<wire::JobSummaryT> fetch_jobs(TreeClient& tree) {
  std::vector<wire::JobSummaryT> jobs;
  const auto make_requests = [&] {
    jobs.clear();
    return std::vector{make_frame(wire::ListJobsT{})};
  };
  tree.exchange_frames(make_requests, [&](const Frame& frame) {
    const auto list = unpack_header<wire::JobListT>(frame);
    if (!list) return false;
    for (const auto& job : list->jobs) jobs.push_back(std::move(*job));
    return list->is_last;
  });
  return jobs;
}

int execute_jobs_command(const std::string& tree_path, bool is_json) {
  TreeClient tree(tree_path);
  const std::vector<wire::JobSummaryT> jobs = fetch_jobs(tree);
  if (is_json) {
    Json list = Json::array();
    for (const auto& job : jobs) list.push_back(convert_job(job, tree.get_description().hosts));
    fmt::print("{}\n", Json{{"jobs", std::move(list)}}.dump(-1, ' ', false,
                                                            Json::error_handler_t::replace));
  } else {
    print_table(jobs, tree.get_description().hosts);
  }
  os::check_result(std::fflush(stdout), "cannot write to stdout");
  return 0;
}

}  // namespace banyan::cli
