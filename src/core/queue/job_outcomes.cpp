#include "core/queue/job_outcomes.hpp"

#include <fmt/format.h>
#include <csignal>

#include "core/job/result_message.hpp"

namespace banyan {

using std::chrono::milliseconds;

namespace {

// No rank outlives the loss of its node for longer (docs/fault-model.md).
constexpr std::chrono::seconds kLostRankLifetime{10};

// Of a waiting job. If it waits for a retry, it keeps the details of its last attempt.
wire::JobFinishedT make_abort_result(const wire::JobEntryT& entry, const wire::AbortJobT& request) {
  wire::JobFinishedT result = entry.result ? *entry.result : wire::JobFinishedT{};
  result.exit_status = request.exit_status;
  result.reason = request.reason;
  result.failure_time = {};
  // The attempt that an earlier tree has left counts, although no retry follows it.
  if (entry.is_interrupted) {
    result.has_started = true;
    result.attempt_count = entry.retry_count + 1;
  }
  return result;
}

}  // namespace

void JobOutcomes::abort_job(wire::AbortJobT request) {
  QueuedJob* job = context_.jobs.find_job(request.job_id);
  if (job == nullptr) return;
  if (!job->run_map) {
    finish_job(*job, make_abort_result(job->entry, request));
    return;
  }
  if (!std::exchange(job->entry.is_cancelled, true)) context_.save_job(*job);
  request.job_id = job->get_run_id();
  context_.root->jobs.abort_job(request);
}

void JobOutcomes::abort_job_throttled(wire::AbortJobT request) {
  if (QueuedJob* job = context_.jobs.find_job(request.job_id); job != nullptr && !job->run_map) {
    finish_job_throttled(*job, make_abort_result(job->entry, request));
  } else {
    abort_job(std::move(request));
  }
}

void JobOutcomes::interrupt_job(wire::AbortJobT request) {
  QueuedJob* job = context_.jobs.find_job(request.job_id);
  if (job == nullptr || !job->run_map) return;
  request.job_id = job->get_run_id();
  context_.root->jobs.withdraw_job(request);
}

void JobOutcomes::discard_output(JobId job_id, bool is_blocked) const {
  if (const auto run_id = context_.jobs.find_run_id(job_id)) {
    context_.root->jobs.get_output_control().discard_output(*run_id, is_blocked);
  }
}

void JobOutcomes::confirm_truncation(JobId job_id) const {
  if (const auto run_id = context_.jobs.find_run_id(job_id)) {
    context_.root->jobs.confirm_truncation(*run_id);
  }
}

void JobOutcomes::start_time_limit(QueuedJob& job) {
  if (job.entry.spec->time_limit_ms == 0) return;
  const Duration age = context_.scheduler.get_time() - job.submission_time;
  job.time_limit_timer.start(milliseconds(job.entry.spec->time_limit_ms) - age, [this, &job] {
    job.entry.is_cancelled = true;
    if (job.run_map) return;
    abort_job_throttled({.job_id = job.entry.job_id,
                         .exit_status = kTimeLimitStatus,
                         .reason = fmt::format("{}{}", kTimeLimitReason,
                                               context_.root == nullptr || job.entry.is_interrupted
                                                   ? ""
                                                   : " while the job was queued")});
  });
}

void JobOutcomes::close_reservation(QueuedJob& job) {
  if (!job.reservation || std::exchange(job.reservation->is_closed, true)) return;
  // Their launchers were descendants of the script, so nothing consumes their output.
  for (const JobId step_id : std::exchange(job.reservation->step_ids, {})) {
    discard_output(step_id, /*is_blocked=*/false);
    abort_job({.job_id = step_id,
               .exit_status = kLaunchFailureStatus,
               .reason = kEndedReservationReason,
               .signal_number = SIGKILL});
  }
}

// A retry is queued only with the run's result, which waits for the launcher to consume the output.
// No later job may take the slots meanwhile, unless the launcher is stopped or its reader is slow.
void JobOutcomes::free_slots_after_failure(QueuedJob& job) {
  constexpr std::chrono::seconds kOutputTimeout{1};
  if (job.entry.is_cancelled || job.entry.retry_count >= job.entry.spec->max_retry_count) {
    free_slots(job);
  } else {
    job.slot_timer.start_unless_pending(kOutputTimeout, [this, &job] { free_slots(job); });
  }
}

void JobOutcomes::free_slots(QueuedJob& job) {
  job.slot_timer.cancel();
  if (!job.run_map || std::exchange(job.has_freed_slots, true)) return;
  context_.get_pool(job).free_slots(*job.run_map);
  context_.child_admission->update_slots(job.get_run_id());
  context_.rank_limits.release_resources(job.get_run_id(), job.get_resource_class(),
                                         job.run_map->get_all_nodes());
  context_.schedule_admission();
}

void JobOutcomes::end_run(QueuedJob& job, wire::JobFinishedT result) {
  close_reservation(job);
  job.reservation.reset();
  free_slots(job);
  const JobMap map = std::exchange(job.run_map, std::nullopt).value_or(JobMap{});
  context_.get_pool(job).remove_job(map);
  job.warning_timer.cancel();
  context_.jobs.running_jobs.erase(job.get_run_id());
  if (--context_.jobs.run_counts.at(job.entry.submission_id) == 0) {
    context_.jobs.run_counts.erase(job.entry.submission_id);
  }
  context_.schedule_admission();

  if (std::exchange(result.is_start_withheld, false) && !job.entry.is_cancelled &&
      !result.reason.starts_with(kTimeLimitReason)) {
    job.entry.start_time_ms = 0;
    requeue_job(job);
    return;
  }
  if (result.node_job_capacity != 0 && !job.entry.is_cancelled) {
    handle_refusal(job, result);
    return;
  }
  result.nodes = map.get_all_nodes().to_wire();
  if (!job.entry.is_cancelled && !job.entry.spec->is_step) nodes_.record_node_outcome(job, result);
  end_attempt(job, result);
}

void JobOutcomes::record_shortage(NodeIndex node, const wire::JobRefusedT& refusal) {
  QueuedJob* job = context_.jobs.find_running_job(refusal.job_id);
  if (refusal.resource_class == 0) {
    // A reservation does not know the load of other jobs, so it cannot wait for less of it.
    if (job != nullptr && job->entry.spec->is_step) job->is_overloading_node = true;
    return;
  }
  const uint32_t own_rank_count =
      job != nullptr && job->run_map ? job->run_map->get_ranks(node).size() : 0;
  const NodePool& pool = job != nullptr ? context_.get_pool(*job) : *context_.pool;
  context_.rank_limits.record_refusal(node, refusal, pool.get_rank_count(node) > own_rank_count);
  if (job != nullptr) job->lacks_resources = refusal.shortage_kind == wire::ShortageKind::Permanent;
}

void JobOutcomes::handle_refusal(QueuedJob& job, const wire::JobFinishedT& result) {
  const bool lacks_resources = std::exchange(job.lacks_resources, false);
  if ((lacks_resources && job.is_pinned) || std::exchange(job.is_overloading_node, false)) {
    end_attempt(job, result);
    return;
  }
  context_.get_pool(job).limit_load(IndexSet::from_wire(result.cause_nodes),
                                    result.node_job_capacity);
  job.entry.start_time_ms = 0;
  requeue_job(job);
  notifier_.log_job_event(job.entry, "job_queued", IndexSet::from_wire(result.cause_nodes),
                          result.reason);
  if (lacks_resources) {
    job.shortage_reason = result.reason;
    return;
  }
  OpenSubmission* open = submissions_.find_submission(job.entry.submission_id);
  if (open != nullptr && !std::exchange(open->has_reported_refusal, true)) {
    notifier_.send_warning(job, "waiting for other jobs to end: " + result.reason);
  }
}

void JobOutcomes::end_attempt(QueuedJob& job, const wire::JobFinishedT& result) {
  wire::JobEntryT& entry = job.entry;
  wire::JobFinishedT numbered_result = result;
  numbered_result.attempt_count = entry.retry_count + 1;
  if (result.exit_status == 0 || result.reason.starts_with(kTimeLimitReason) ||
      entry.is_cancelled || entry.retry_count >= entry.spec->max_retry_count) {
    finish_job(job, std::move(numbered_result));
    return;
  }
  if (entry.has_long_input) {
    numbered_result.reason += fmt::format(
        "; no retry, because it has read more than {} MiB of stdin", kMaxReplayedInputBytes >> 20);
    finish_job(job, std::move(numbered_result));
    return;
  }
  const auto add_nodes = [](auto& nodes, const auto& added_nodes) {
    nodes = (IndexSet::from_wire(nodes) | IndexSet::from_wire(added_nodes)).to_wire();
  };
  add_nodes(entry.attempted_nodes, result.nodes);
  add_nodes(entry.cause_nodes, result.cause_nodes);
  entry.result = std::make_unique<wire::JobFinishedT>(std::move(numbered_result));
  const std::string text =
      fmt::format("retry {} of {} follows: ", ++entry.retry_count, entry.spec->max_retry_count);
  notifier_.log_job_event(entry, "job_retried", IndexSet::from_wire(result.cause_nodes),
                          text + describe_attempt(result));
  notifier_.send_warning(job,
                         fmt::format("member {}: {}{}", entry.member_index, text, result.reason));
  job.is_pinned = false;
  requeue_job(job);
  wait_for_lease(job);
}

void JobOutcomes::end_interrupted_attempt(JobId job_id) {
  QueuedJob* job = context_.jobs.find_job(job_id);
  if (job == nullptr) return;
  job->entry.is_interrupted = false;
  end_attempt(*job, {.exit_status = kLaunchFailureStatus,
                     .reason = "the tree ended while the job was running",
                     .has_started = true});
}

void JobOutcomes::requeue_job(QueuedJob& job) {
  ++job.entry.run_index;
  context_.save_job(job);
  context_.jobs.enqueue_job(job);
  context_.schedule_admission();
  context_.ports.on_job_requeued();
}

void JobOutcomes::wait_for_lease(QueuedJob& job) {
  if (!job.entry.result || !job.entry.result->may_have_live_ranks) return;
  job.lease_timer.start(kLostRankLifetime, [this, &job] {
    if (job.entry.result) job.entry.result->may_have_live_ranks = false;
    context_.ledger.save_job(job.entry);
    context_.schedule_admission();
  });
}

void JobOutcomes::finish_job_throttled(QueuedJob& job, wire::JobFinishedT result) {
  context_.jobs.dequeue_job(job);
  context_.schedule_admission();
  context_.throttle.run_task([this, job_id = job.entry.job_id, result = std::move(result)] {
    if (QueuedJob* unfinished_job = context_.jobs.find_job(job_id)) {
      finish_job(*unfinished_job, result);
    }
  });
}

void JobOutcomes::finish_job(QueuedJob& job, wire::JobFinishedT result) {
  wire::JobEntryT& entry = job.entry;
  result.job_id = entry.job_id;
  result.attempt_count = std::max(result.attempt_count, entry.retry_count);
  if (result.rank_count == 0) {
    result.node_count = job.shape.get_all_nodes().size();
    result.rank_count = job.shape.get_rank_count();
  }
  if (result.exit_status != 0 && result.failure_time.time_us() == 0 && context_.root != nullptr) {
    result.failure_time = context_.root->jobs.make_failure_time(context_.scheduler.get_time());
  }
  result.output_patterns.clear();
  for (const std::string& pattern : {entry.spec->stdout_path, entry.spec->stderr_path}) {
    if (pattern.empty() || std::ranges::count(result.output_patterns, pattern) > 0) continue;
    result.output_patterns.push_back(pattern);
  }
  if (!context_.get_options(job).is_detached) --context_.jobs.attached_job_count;
  if (job.parent_reservation) job.parent_reservation->step_ids.erase(entry.job_id);
  context_.jobs.dequeue_job(job);
  context_.jobs.all_jobs.erase(entry.job_id);
  context_.schedule_admission();
  context_.ledger.finish_job(entry, result, context_.ports.get_wall_time_ms());
  context_.recorder.record_result(entry);
  if (const auto* submission = context_.ledger.find_submission(entry.submission_id);
      submission->unfinished_count == 0) {
    nodes_.forget_submission(entry.submission_id);
    if (!submission->expects_jobs) dependencies_.remove_submission(entry.submission_id);
  }
  notifier_.log_job_event(entry, "job_finished", IndexSet::from_wire(result.nodes),
                          describe_result(result), result.exit_status);
  context_.ports.send_to_submitter(entry.submission_id, entry.job_id, make_frame(result));
  dependencies_.resolve_dependents(entry);
}

}  // namespace banyan
