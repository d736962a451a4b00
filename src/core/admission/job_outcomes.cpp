// The part of JobQueue that passes on what a run reports, and decides what follows its end.
#include <fmt/format.h>

#include "core/admission/job_queue.hpp"
#include "core/job/result_message.hpp"

namespace banyan {
namespace {

// No rank outlives the loss of its node for longer (docs/fault-model.md).
constexpr std::chrono::seconds kLostRankLifetime{10};

template <typename Message>
bool replace_job_id(Frame& frame, const wire::JobEntryT& entry) {
  auto message = unpack_header<Message>(frame);
  if (!message) return false;
  message->job_id = entry.job_id;
  if constexpr (std::is_same_v<Message, wire::RankOutputT>) message->run_index = entry.run_index;
  frame = make_frame(*message, frame.payload);
  return true;
}

template <typename... Messages>
Frame translate_frame(Frame frame, const wire::JobEntryT& entry) {
  if (entry.run_index != 0) (replace_job_id<Messages>(frame, entry) || ...);
  return frame;
}

}  // namespace

void JobQueue::route_frame(JobId run_id, const Frame& frame) {
  Job* job = find_running_job(run_id);
  if (job == nullptr) return;
  if (auto result = unpack_header<wire::JobFinishedT>(frame)) {
    end_run(*job, std::move(*result));
    return;
  }
  if (const auto consumed = unpack_header<wire::InputConsumedT>(frame)) {
    handle_input_consumed(*job, *consumed);
    return;
  }
  if (frame.type == kFrameType<wire::JobFailed> &&
      job->entry.retry_count < job->entry.spec->max_retry_count) {
    return;
  }
  if (const auto phase = unpack_header<wire::PhaseEndedT>(frame);
      phase && phase->phase == wire::Phase::Started) {
    replay_input(*job);
    send_due_warning_signal(*job);
  }
  ports_.send_to_submitter(job->entry.submission_id, job->entry.job_id,
                           translate_frame<wire::RankOutputT, wire::PhaseEndedT, wire::WarningT,
                                           wire::NodeSpanT, wire::JobFailedT>(frame, job->entry));
}

void JobQueue::replay_input(const Job& job) {
  wire::RankInputT input{.job_id = job.get_run_id()};
  for (const Bytes& data : job.input.get_chunks()) {
    ++input.sequence;
    deliver_input(job, make_frame(input, data));
  }
}

void JobQueue::handle_input_consumed(Job& job, wire::InputConsumedT message) {
  message.job_id = job.entry.job_id;
  message.size_bytes = job.input.record_consumption(message.total_bytes);
  if (job.entry.spec->max_retry_count != 0 && !job.input.is_complete() &&
      !std::exchange(job.entry.has_long_input, true)) {
    ledger_.save_job(job.entry);
  }
  if (job.entry.has_long_input) {
    // The submitter then discards the input that a retry would need.
    send_after_commit(job, make_frame(message));
  } else {
    ports_.send_to_submitter(job.entry.submission_id, job.entry.job_id, make_frame(message));
  }
}

void JobQueue::end_run(Job& job, wire::JobFinishedT result) {
  close_reservation(job);
  job.reservation.reset();
  free_slots(job);
  const JobMap map = std::exchange(job.run_map, std::nullopt).value_or(JobMap{});
  get_pool(job).remove_job(map);
  job.warning_timer.cancel();
  running_jobs_.erase(job.get_run_id());
  if (--run_counts_.at(job.entry.submission_id) == 0) run_counts_.erase(job.entry.submission_id);
  schedule_admission();

  if (std::exchange(job.is_withdrawn, false) && !job.entry.is_cancelled) {
    job.entry.start_time_ms = 0;
    requeue_job(job);
    return;
  }
  if (result.node_job_capacity != 0 && !job.entry.is_cancelled) {
    handle_refusal(job, result);
    return;
  }
  result.nodes = map.get_all_nodes().to_wire();
  if (!job.entry.is_cancelled && !job.entry.spec->is_step) record_node_outcome(job, result);
  end_attempt(job, result);
}

void JobQueue::record_node_outcome(const Job& job, const wire::JobFinishedT& result) {
  const IndexSet nodes = IndexSet::from_wire(result.nodes);
  const IndexSet cause_nodes = IndexSet::from_wire(result.cause_nodes);
  if (result.exit_status != 0) {
    avoid_nodes(job, cause_nodes);
    pool_->record_failure(job.entry.job_id, cause_nodes);
    return;
  }
  node_outcomes_[job.entry.submission_id].successful_nodes |= nodes;
  const IndexSet drained_nodes =
      pool_->record_success(job.entry.job_id, nodes, IndexSet::from_wire(job.entry.cause_nodes));
  if (drained_nodes.empty()) return;
  send_warning(job, fmt::format("drained {}: jobs keep failing there that succeed elsewhere",
                                root_->jobs.describe_nodes(drained_nodes)));
}

void JobQueue::record_shortage(NodeIndex node, const wire::JobRefusedT& refusal) {
  Job* job = find_running_job(refusal.job_id);
  if (refusal.resource_class == 0) {
    // A reservation does not know the load of other jobs, so it cannot wait for less of it.
    if (job != nullptr && job->entry.spec->is_step) job->is_overloading_node = true;
    return;
  }
  const uint32_t own_rank_count =
      job != nullptr && job->run_map ? job->run_map->get_ranks(node).size() : 0;
  const NodePool& pool = job != nullptr ? get_pool(*job) : *pool_;
  rank_limits_.record_refusal(node, refusal, pool.get_rank_count(node) > own_rank_count);
  if (job != nullptr) job->lacks_resources = refusal.shortage_kind == wire::ShortageKind::Permanent;
}

void JobQueue::handle_refusal(Job& job, const wire::JobFinishedT& result) {
  const bool lacks_resources = std::exchange(job.lacks_resources, false);
  if ((lacks_resources && job.is_pinned) || std::exchange(job.is_overloading_node, false)) {
    end_attempt(job, result);
    return;
  }
  get_pool(job).limit_load(IndexSet::from_wire(result.cause_nodes), result.node_job_capacity);
  job.entry.start_time_ms = 0;
  requeue_job(job);
  log_job_event(job.entry, "job_queued", IndexSet::from_wire(result.cause_nodes), result.reason);
  if (lacks_resources) {
    job.shortage_reason = result.reason;
    return;
  }
  const auto open = open_submissions_.find(job.entry.submission_id);
  if (open != open_submissions_.end() && !std::exchange(open->second.has_reported_refusal, true)) {
    send_warning(job, "waiting for other jobs to end: " + result.reason);
  }
}

void JobQueue::end_attempt(Job& job, const wire::JobFinishedT& result) {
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
  log_job_event(entry, "job_retried", IndexSet::from_wire(result.cause_nodes),
                text + describe_attempt(result));
  send_warning(job, fmt::format("member {}: {}{}", entry.member_index, text, result.reason));
  job.is_pinned = false;
  requeue_job(job);
  wait_for_lease(job);
}

void JobQueue::requeue_job(Job& job) {
  ++job.entry.run_index;
  save_job(job);
  enqueue_job(job);
  schedule_admission();
  ports_.on_job_requeued();
}

void JobQueue::wait_for_lease(Job& job) {
  if (!job.entry.result || !job.entry.result->may_have_live_ranks) return;
  job.lease_timer.start(kLostRankLifetime, [this, &job] {
    if (job.entry.result) job.entry.result->may_have_live_ranks = false;
    ledger_.save_job(job.entry);
    schedule_admission();
  });
}

void JobQueue::finish_job(Job& job, wire::JobFinishedT result) {
  wire::JobEntryT& entry = job.entry;
  result.job_id = entry.job_id;
  result.attempt_count = std::max(result.attempt_count, entry.retry_count);
  if (result.rank_count == 0) {
    result.node_count = job.shape.get_all_nodes().size();
    result.rank_count = job.shape.get_rank_count();
  }
  if (result.exit_status != 0 && result.failure_time.time_us() == 0 && root_ != nullptr) {
    result.failure_time = root_->jobs.make_failure_time(scheduler_.get_time());
  }
  result.output_patterns.clear();
  for (const std::string& pattern : {entry.spec->stdout_path, entry.spec->stderr_path}) {
    if (pattern.empty() || std::ranges::count(result.output_patterns, pattern) > 0) continue;
    result.output_patterns.push_back(pattern);
  }
  if (!get_options(job).is_detached) --attached_job_count_;
  if (job.parent_reservation) job.parent_reservation->step_ids.erase(entry.job_id);
  dequeue_job(job);
  jobs_.erase(entry.job_id);
  schedule_admission();
  ledger_.finish_job(entry, result, ports_.get_wall_time_ms());
  recorder_.record_result(entry);
  if (const auto* submission = ledger_.find_submission(entry.submission_id);
      submission->unfinished_count == 0) {
    node_outcomes_.erase(entry.submission_id);
    excluded_nodes_.erase(entry.submission_id);
    if (!submission->expects_jobs) dependencies_.remove_submission(entry.submission_id);
  }
  log_job_event(entry, "job_finished", IndexSet::from_wire(result.nodes), describe_result(result),
                result.exit_status);
  ports_.send_to_submitter(entry.submission_id, entry.job_id, make_frame(result));
  resolve_dependents(entry);
}

}  // namespace banyan
