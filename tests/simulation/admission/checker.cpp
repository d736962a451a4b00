#include "simulation/admission/checker.hpp"

#include "simulation/admission/child_checker.hpp"

namespace banyan::simulation::admission {

bool Checker::has_completed_run(JobId job_id) {
  const JobState& job = get_job(job_id);
  if (job.runs.empty() || job.failed_runs.contains(job.runs.rbegin()->first)) return false;
  return std::ranges::none_of(job.runs.rbegin()->second,
                              [](const auto& rank) { return rank.second.is_running(); });
}

void Checker::on_job_submitted(JobId job_id) {
  for (const auto& [other_id, other] : jobs_) {
    if (other.is_committed) get_job(job_id).predecessors.push_back(other_id);
  }
}

void Checker::on_job_committed(JobId job_id) {
  JobState& job = get_job(job_id);
  job.is_committed = true;
  if (job.script.is_detached && !job.is_submission_logged && !is_log_blocked) {
    report_violation("log: job {:x} is confirmed without job_submitted", job_id);
  }
}

void Checker::on_event_written(const Event& event) {
  if (event.type == "job_submitted") get_job(event.job_id).is_submission_logged = true;
  if (event.type != "job_finished") return;
  const auto previous = std::exchange(get_job(event.job_id).logged_status, event.exit_status);
  if (previous && previous != event.exit_status) {
    report_violation("log: job {:x} has status {}, and then another", event.job_id, *previous);
  }
}

void Checker::on_job_admitted(JobId job_id, const IndexSet& nodes) {
  JobState& job = get_job(job_id);
  job.is_admitted = true;
  for (const JobId other_id : job.predecessors) {
    const JobState& other = get_job(other_id);
    const bool may_pass = other.script.max_retry_count == 0 &&
                          avoidable_nodes_[other.script.submission_id].contains(nodes);
    if (is_order_strict && !other.is_admitted && !may_pass) {
      report_violation("queue: job {:x} starts before the earlier job {:x}", job_id, other_id);
    }
  }
}

void Checker::on_rank_started(JobId run_id, Rank rank, NodeIndex node,
                              std::function<bool()> is_running) {
  context_.result.has_job_started = true;
  JobState& job = get_job(run_id);
  uint32_t node_rank_count = 0;
  for (const auto& [job_id, other_job] : jobs_) {
    for (const auto& [other_run_id, ranks] : other_job.runs) {
      for (const auto& [other_rank, state] : ranks) {
        if (!state.is_running()) continue;
        if (state.node == node) ++node_rank_count;
        if (&other_job == &job && other_run_id != run_id) {
          report_violation("queue: run {:x} starts while run {:x} still has a rank on node {}",
                           run_id, other_run_id, state.node);
        }
      }
    }
  }
  if (node_rank_count >= slot_count) report_violation("queue: node {} has no free slot", node);
  if (!job.runs[run_id].try_emplace(rank, RankState{node, std::move(is_running)}).second) {
    report_violation("P1: rank {} of run {:x} starts twice", rank, run_id);
  }
  if (job.runs.size() > job.script.max_retry_count + 1 ||
      (job.exit_status && !failed_nodes_.contains(node))) {
    report_violation("queue: job {:x} runs once too often", job.script.id);
  }
}

std::string Checker::on_warning_issued(JobId run_id, Rank rank) {
  return get_rank(run_id, rank).warning = fmt::format("rank {} of run {:x} warns", rank, run_id);
}

void Checker::on_output_received(const wire::RankOutput& output, uint32_t chunk_index) {
  if (children != nullptr) {
    children->on_output_received(output, chunk_index);
    return;
  }
  const JobId run_id = output.job_id() + output.run_index();
  RankState& rank = get_rank(run_id, output.rank());
  if (chunk_index != rank.received_count++ || get_job(run_id).exit_status) {
    report_violation("output: rank {} of run {:x} delivers chunk {} in place of {}", output.rank(),
                     run_id, chunk_index, rank.received_count - 1);
  }
}

void Checker::on_result_received(const wire::JobFinishedT& result) {
  JobState& job = get_job(result.job_id);
  if (job.exit_status) report_violation("queue: job {:x} has two results", result.job_id);
  check_result(job, result);
  for (const auto& [run_id, ranks] : job.runs) {
    for (const auto& [rank, state] : ranks) {
      if (job.script.is_detached || state.received_count == state.written_count ||
          (failed_nodes_.contains(state.node) &&
           (result.exit_status != 0 || run_id != job.runs.rbegin()->first))) {
        continue;
      }
      report_violation("output: rank {} of run {:x} wrote {} chunks, and {} arrived", rank, run_id,
                       state.written_count, state.received_count);
    }
  }
}

void Checker::check_recorded_result(JobId job_id, const wire::JobFinishedT* result) {
  JobState& job = get_job(job_id);
  if (result == nullptr) {
    if (job.is_committed) report_violation("queue: job {:x} has no recorded result", job_id);
    return;
  }
  if (job.exit_status.value_or(result->exit_status) != result->exit_status) {
    report_violation("queue: job {:x} had status {}, and now has {}", job_id, *job.exit_status,
                     result->exit_status);
  }
  check_result(job, *result);
}

// A node does not repeat an acknowledged warning to a new root, as it does a failure.
void Checker::check_warnings(const JobState& job, const wire::JobFinishedT& result) const {
  const auto run = job.runs.rbegin();
  if (run == job.runs.rend() ||
      (result.exit_status != 0 && !job.failed_runs.contains(run->first)) ||
      job.runs.size() != result.attempt_count) {
    return;
  }
  for (const auto& [rank, state] : run->second) {
    const auto is_its_line = [&](const std::string& line) { return line.ends_with(state.warning); };
    if (!state.warning.empty() && !failed_nodes_.contains(state.node) &&
        std::ranges::none_of(result.warnings, is_its_line)) {
      report_violation("warnings: the result lacks '{}'", state.warning);
    }
  }
}

void Checker::check_result(JobState& job, const wire::JobFinishedT& result) {
  job.exit_status = result.exit_status;
  check_warnings(job, result);
  if (job.logged_status != result.exit_status && !is_log_blocked) {
    report_violation("log: job {:x} has no job_finished with status {}", result.job_id,
                     result.exit_status);
  }
  if (children != nullptr) {
    children->check_result(job.script, result);
    return;
  }
  if (result.exit_status == 0) {
    if (job.runs.empty() || job.runs.rbegin()->second.size() != result.rank_count) {
      report_violation("queue: job {:x} succeeds without all of its ranks", result.job_id);
    }
    if (job.failed_runs.contains(job.runs.rbegin()->first)) {
      report_violation("status: job {:x} succeeds although a rank has failed", result.job_id);
    }
    return;
  }
  if (job.script.is_endless && result.reason.starts_with("the launcher was lost")) return;
  IndexSet faulty_nodes = failed_nodes_;
  if (bad_node) faulty_nodes.insert(*bad_node);
  const IndexSet cause_nodes = IndexSet::from_wire(result.cause_nodes);
  const bool has_used_retries =
      result.attempt_count == job.script.max_retry_count + 1 &&
      (job.script.is_failing || result.attempt_count <= faulty_nodes.size());
  if (job.script.is_failing && result.exit_status == kScriptedExitCode && has_used_retries) return;
  if (cause_nodes.empty() || !faulty_nodes.contains(cause_nodes) ||
      (!has_used_retries && !job.script.is_endless)) {
    report_violation("queue: job {:x} fails after {} attempt(s) with status {}: {}", result.job_id,
                     result.attempt_count, result.exit_status, result.reason);
  }
}

}  // namespace banyan::simulation::admission
