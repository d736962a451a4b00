#include <csignal>
#include <filesystem>
#include <fstream>
#include <nlohmann/json.hpp>
#include <ranges>
#include <set>

#include "cli/resident/commands.hpp"
#include "cli/resident/event_log.hpp"
#include "cli/resident/event_log_sync.hpp"
#include "cli/resident/job_list.hpp"
#include "cli/resident/store_process.hpp"
#include "cli/resident/tree_client.hpp"
#include "cli/resident/tree_file.hpp"
#include "cli/results/report.hpp"
#include "cli/results/summary.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "core/admission/unknown_outcome.hpp"
#include "core/base/placeholders.hpp"
#include "core/job/result_message.hpp"
#include "os/io/random.hpp"
#include "os/io/system_error.hpp"
#include "wire/launcher_generated.h"
#include "wire/queue_store_generated.h"

namespace banyan::cli {
namespace {

constexpr std::chrono::milliseconds kUnknownJobRepeatInterval{50};

// nullopt: the tree does not know the job.
using JobResults = std::map<JobId, std::optional<wire::JobFinishedT>>;

// If it throws, `results` has those that have arrived.
void wait_for_jobs(TreeClient& tree, const std::vector<JobId>& job_ids,
                   std::optional<wire::AbortJobT> abort_request, JobResults& results,
                   bool waits_for_any = false) {
  std::set<JobId> pending_jobs(job_ids.begin(), job_ids.end());
  const auto make_requests_for = [&](const std::set<JobId>& selected_jobs) {
    std::vector<Frame> requests;
    // From the last, so that the end of one job of an ensemble does not start the next.
    for (const JobId job_id : std::views::reverse(job_ids)) {
      if (!selected_jobs.contains(job_id)) continue;
      requests.push_back(make_frame(wire::WatchJobT{.job_id = job_id}));
      if (!abort_request) continue;
      abort_request->job_id = job_id;
      requests.push_back(make_frame(*abort_request));
    }
    requests.push_back(make_frame(wire::CommitRequestT{}));
    return requests;
  };
  const auto deadline = std::chrono::steady_clock::now() + client_timing::kClientTimeout;
  std::set<JobId> expected_jobs;
  Timer repeat_timer(tree.get_scheduler());
  const auto repeat_requests = [&] {
    for (Frame& request : make_requests_for(std::exchange(expected_jobs, {}))) {
      tree.get_connection().send_frame(std::move(request));
    }
  };
  const auto make_requests = [&] { return make_requests_for(pending_jobs); };
  bool has_all_past_results = false;
  tree.exchange_frames(make_requests, [&](const Frame& frame) {
    has_all_past_results |= frame.type == kFrameType<wire::RequestsCommitted>;
    if (const auto result = unpack_header<wire::JobFinishedT>(frame)) {
      if (pending_jobs.erase(result->job_id) != 0) results.emplace(result->job_id, result);
    } else if (const auto* unknown = get_header<wire::UnknownJob>(frame)) {
      if (unknown->may_be_submitted() && std::chrono::steady_clock::now() < deadline) {
        expected_jobs.insert(unknown->job_id());
        repeat_timer.start_unless_pending(kUnknownJobRepeatInterval, repeat_requests);
      } else if (pending_jobs.erase(unknown->job_id()) != 0) {
        results.emplace(unknown->job_id(), std::nullopt);
      }
    }
    return pending_jobs.empty() || (waits_for_any && has_all_past_results && !results.empty());
  });
}

// Best effort: without it the tree only keeps the results longer.
void release_results(TreeClient& tree, const std::vector<JobId>& job_ids) {
  tree.get_connection().send_frame(make_frame(wire::ReleaseResultsT{.job_ids = job_ids}));
  tree.get_context().poll();
}

int signal_jobs(TreeClient& tree, const std::vector<JobId>& job_ids, int signal_number) {
  std::vector<Frame> requests;
  requests.reserve(job_ids.size() + 1);
  const uint64_t request_id = os::generate_random_id();
  for (const JobId job_id : job_ids) {
    requests.push_back(make_frame(wire::SignalJobT{
        .job_id = job_id, .signal_number = signal_number, .request_id = request_id}));
  }
  requests.push_back(make_frame(wire::CommitRequestT{}));
  std::set<JobId> idle_jobs;
  tree.exchange_frames([&] { return requests; },
                       [&](const Frame& frame) {
                         if (const auto* unknown = get_header<wire::UnknownJob>(frame)) {
                           idle_jobs.insert(unknown->job_id());
                         }
                         return frame.type == kFrameType<wire::RequestsCommitted>;
                       });
  for (const JobId job_id : idle_jobs) {
    print_diagnostic("banyan: job {} is not running\n", job_id);
  }
  return idle_jobs.empty() ? 0 : kLaunchFailureStatus;
}

int report_unknown_job(JobId job_id) {
  print_diagnostic("banyan: job {} is not running, and the tree has no result of it\n", job_id);
  return kLaunchFailureStatus;
}

// The job_id of the file, if it holds an earlier report and nothing else; empty if it has none.
std::optional<std::string> find_reported_job(const std::string& path) {
  if (!std::filesystem::is_regular_file(path)) return std::nullopt;
  const auto content =
      nlohmann::json::parse(std::ifstream(path), nullptr, /*allow_exceptions=*/false);
  if (!content.contains("exit_status") || !content.contains("daemon_maximum")) return std::nullopt;
  const auto job_id = content.find("job_id");
  return job_id != content.end() && job_id->is_string() ? job_id->get<std::string>() : "";
}

// For a job that the tree has forgotten, or that has finished before the tree was lost.
int report_logged_result(JobId job_id, const StoredOutcome& result, bool needs_report) {
  if (result.exit_status != 0 || result.message.find(kWarningSeparator) != std::string::npos) {
    print_diagnostic("banyan: job {}: {}\n", job_id, result.message);
  }
  if (!needs_report) return result.exit_status;
  print_diagnostic("banyan: --report: the event log has only the status of job {}, which is {}\n",
                   job_id, result.exit_status);
  return result.exit_status == 0 ? kLaunchFailureStatus : result.exit_status;
}

StoredOutcomes find_missing_results(const std::string& tree_path, const std::vector<JobId>& job_ids,
                                    JobResults& results, bool is_tree_running) {
  std::set<JobId> missing_ids;
  for (const JobId job_id : job_ids) {
    if (!results[job_id]) missing_ids.insert(job_id);
  }
  if (missing_ids.empty()) return {};
  return find_past_results(tree_path, missing_ids, is_tree_running);
}

// Those of job_ids that a resume may continue, once their tree has ended.
std::set<JobId> find_resumable_jobs(const std::string& tree_path,
                                    const std::vector<JobId>& job_ids) {
  const QueueDirectory directory(resolve_tree_path(tree_path));
  std::set<JobId> resumable_ids(job_ids.begin(), job_ids.end());
  try {
    const StoredQueue queue = directory.read_queue(directory.find_owner());
    std::erase_if(resumable_ids, [&](JobId job_id) {
      const auto job = queue.jobs.find(job_id);
      return job == queue.jobs.end() || !job->second.spec;
    });
  } catch (const std::runtime_error&) {
    // The store may be on another host, unless `banyan stop` has removed the tree file here.
    if (std::error_code error; !std::filesystem::exists(tree_path, error)) return {};
  }
  return resumable_ids;
}

// Returns false, and prints why, if a resume might run the killed jobs.
bool store_kills(TreeClient& tree, const EventLogSync& log_sync,
                 const std::vector<JobId>& job_ids) {
  const Frame query = make_frame(wire::QueueStoreQueryT{.job_ids = job_ids});
  std::optional<wire::QueueStoreStateT> state;
  tree.exchange_frames(query, [&](const Frame& frame) {
    state = unpack_header<wire::QueueStoreStateT>(frame);
    return state.has_value();
  });
  if (state && state->is_stored) return true;
  const auto failure = wait_for_stored_queue(tree, log_sync);
  if (!failure) return true;
  print_diagnostic(
      "banyan: the jobs have ended, but that is not stored: {}. `start --resume` may run them "
      "unless the tree can write its queue store first\n",
      *failure);
  return false;
}

void print_job_id(JobId job_id) {
  fmt::print("{}\n", job_id);
  os::check_result(std::fflush(stdout), "cannot write to stdout");
}

void print_messages(const wire::JobFinishedT& result) {
  for (const std::string& warning : result.warnings) {
    print_diagnostic("banyan: job {}: {}\n", result.job_id, warning);
  }
  if (result.exit_status == 0) return;
  print_diagnostic("banyan: job {}: {}\n", result.job_id, result.reason);
  print_diagnostic("{}", format_rank_states(result));
}

// The first of job_ids that `results` has, as a list.
std::vector<JobId> select_first_job(const std::vector<JobId>& job_ids, const JobResults& results) {
  const auto job = std::ranges::find_if(job_ids, [&](JobId id) { return results.contains(id); });
  return job == job_ids.end() ? std::vector<JobId>() : std::vector{*job};
}

// The unfinished ones, or those that have ranks, in the order of submission. Throws if no job has
// the name.
std::vector<JobId> find_named_jobs(TreeClient& tree, const std::string& name,
                                   const std::vector<JobId>& candidate_ids, bool needs_ranks) {
  const std::set<JobId> candidates(candidate_ids.begin(), candidate_ids.end());
  std::vector<JobId> job_ids;
  bool has_match = false;
  for (const wire::JobSummaryT& job : fetch_jobs(tree)) {
    if (job.name != name || (!candidates.empty() && !candidates.contains(job.job_id))) continue;
    has_match = true;
    const bool has_ranks = job.phase != "queued" && job.phase != "preparing";
    if (job.end_time_ms == 0 && (has_ranks || !needs_ranks)) job_ids.push_back(job.job_id);
  }
  if (has_match) return job_ids;
  throw std::runtime_error(fmt::format("{} has the name {:?}",
                                       candidates.empty() ? "no job" : "none of these jobs", name));
}

}  // namespace

int execute_wait_command(const std::string& tree_path, std::vector<JobId> job_ids,
                         const std::optional<std::string>& report_path, bool waits_for_any) {
  if (report_path && job_ids.size() > 1) {
    throw UsageError("--report takes one job, not {}", job_ids.size());
  }
  std::optional<ReportFile> report;
  bool has_own_report = false;
  if (report_path) {
    check_separate_from_tree("--report", escape_placeholders(*report_path), tree_path);
    report.emplace("--report", *report_path);
    // Any other content may be the job's output, which only the result tells.
    const auto reported_job = find_reported_job(*report_path);
    has_own_report = reported_job == std::to_string(job_ids.front());
    if (reported_job && !has_own_report) report->truncate_file();
  }
  EventLogSync log_sync(tree_path);
  JobResults results;
  std::optional<std::string> tree_failure;
  bool may_tree_run = false;
  try {
    TreeClient tree(tree_path, client_timing::kClientTimeout, /*is_long_lived=*/true,
                    /*check_interruption=*/{}, TreeRelease::kAny);
    log_sync.set_tree(tree.get_tree_file(), tree.get_description().hosts);
    wait_for_jobs(tree, job_ids, std::nullopt, results, waits_for_any);
    if (waits_for_any) job_ids = select_first_job(job_ids, results);
    if (const auto& result = results.at(job_ids.front()); report && result) {
      report->check_separate(*result);
      report->truncate_file();
    }
    release_results(tree, job_ids);
  } catch (const TreeLostError& error) {
    tree_failure = error.what();
    may_tree_run = error.state != TreeLostError::State::kGone;
  } catch (const UsageError&) {
    // `banyan stop` removes the tree file and keeps the event log and the queue store.
    std::error_code error;
    if (!results.empty() || std::filesystem::exists(tree_path, error) || error ||
        tree_path.empty() ||
        !(std::filesystem::exists(get_event_log_path(tree_path), error) ||
          QueueDirectory(resolve_tree_path(tree_path)).exists())) {
      throw;
    }
    tree_failure = fmt::format("the tree file {} does not exist", tree_path);
  }
  const StoredOutcomes logged_results =
      find_missing_results(tree_path, job_ids, results, /*is_tree_running=*/!tree_failure);
  std::set<JobId> undecided_ids;
  if (may_tree_run) {
    undecided_ids.insert(job_ids.begin(), job_ids.end());
  } else if (tree_failure) {
    undecided_ids = find_resumable_jobs(tree_path, job_ids);
  }
  if (waits_for_any && tree_failure) {
    std::erase_if(job_ids, [&](JobId id) { return !results[id] && !logged_results.contains(id); });
    if (job_ids.empty()) {
      print_diagnostic("banyan: none of the jobs has a result, and {}\n", *tree_failure);
      return undecided_ids.empty() ? kLaunchFailureStatus : kUnknownOutcomeStatus;
    }
    job_ids.resize(1);
  }
  if (waits_for_any) print_job_id(job_ids.front());
  int first_status = 0;
  for (const JobId job_id : job_ids) {
    int exit_status = kLaunchFailureStatus;
    if (const auto& result = results[job_id]) {
      exit_status = result->exit_status;
      log_sync.add_result(*result);
      print_messages(*result);
      if (report) report->write_content(format_report(*result));
    } else if (const auto logged = logged_results.find(job_id); logged != logged_results.end()) {
      exit_status = report_logged_result(job_id, logged->second, report && !has_own_report);
    } else if (tree_failure) {
      print_diagnostic("banyan: job {} has no result, and {}\n", job_id, *tree_failure);
      if (undecided_ids.contains(job_id)) exit_status = kUnknownOutcomeStatus;
    } else {
      report_unknown_job(job_id);
    }
    if (first_status == 0) first_status = exit_status;
  }
  log_sync.sync_log();
  return first_status;
}

int execute_kill_command(const std::string& tree_path, std::vector<JobId> job_ids,
                         const std::optional<std::string>& name, int signal_number) {
  if (job_ids.empty() && !name) throw UsageError("kill needs a JOB or --name; see --help");
  TreeClient tree(tree_path);
  const bool ends_jobs = std::set{SIGTERM, SIGINT, SIGQUIT, SIGKILL}.contains(signal_number);
  if (name) job_ids = find_named_jobs(tree, *name, job_ids, /*needs_ranks=*/!ends_jobs);
  if (job_ids.empty()) return 0;
  if (!ends_jobs) return signal_jobs(tree, job_ids, signal_number);
  const wire::AbortJobT request{.exit_status = kSignalStatusBase + signal_number,
                                .reason = "the job was ended by banyan kill",
                                .signal_number = signal_number};
  EventLogSync log_sync(tree_path);
  log_sync.set_tree(tree.get_tree_file(), tree.get_description().hosts);
  JobResults results;
  wait_for_jobs(tree, job_ids, request, results);
  const StoredOutcomes past_results =
      find_missing_results(tree_path, job_ids, results, /*is_tree_running=*/true);
  int exit_status = 0;
  std::vector<JobId> ended_ids;
  for (const auto& [job_id, result] : results) {
    if (result) {
      log_sync.add_result(*result);
      ended_ids.push_back(job_id);
    } else if (!past_results.contains(job_id)) {
      exit_status = report_unknown_job(job_id);
    }
  }
  log_sync.sync_log();
  const bool is_stored = store_kills(tree, log_sync, ended_ids);
  return is_stored || exit_status != 0 ? exit_status : kUnknownOutcomeStatus;
}

}  // namespace banyan::cli
