#include "core/queue/oversized_jobs.hpp"

#include <fmt/format.h>

namespace banyan {
namespace {

// Longer than the detection of a silent node.
constexpr std::chrono::seconds kDetachedRefusalDelay{10};

}  // namespace

void OversizedJobs::refuse_oversized_jobs() {
  for (auto entry = context_.jobs.waiting_jobs.begin();
       entry != context_.jobs.waiting_jobs.end();) {
    refuse_if_oversized(*(entry++)->second);
  }
}

// A death may be the first of the tree's end, and a resume cannot restore a job that has a result.
void OversizedJobs::defer_detached_refusals() {
  deferred_refusal_time_ = context_.scheduler.get_time() + kDetachedRefusalDelay;
}

// Returns false once the refusal is due. Later deaths do not postpone it.
bool OversizedJobs::defer_refusal(QueuedJob& job) {
  if (!job.refusal_time) job.refusal_time = deferred_refusal_time_;
  const Duration delay = *job.refusal_time - context_.scheduler.get_time();
  if (delay <= Duration()) return false;
  if (!refusal_timer_.is_pending() || *job.refusal_time < next_refusal_time_) {
    next_refusal_time_ = *job.refusal_time;
    refusal_timer_.start(delay, [this] {
      if (context_.is_admitting) refuse_oversized_jobs();
    });
  }
  return true;
}

// Returns false unless it has finished the step.
bool OversizedJobs::refuse_if_orphaned(QueuedJob& job) {
  if (job.parent_reservation && !job.parent_reservation->is_closed &&
      context_.root->jobs.get_child_jobs().can_have_children(job.entry.spec->parent_job_id)) {
    return false;
  }
  outcomes_.finish_job(job,
                       {.exit_status = kLaunchFailureStatus, .reason = kEndedReservationReason});
  return true;
}

bool OversizedJobs::refuse_if_oversized(QueuedJob& job, bool is_new) {
  if (job.entry.spec->is_step && refuse_if_orphaned(job)) return true;
  const std::optional<TimePoint> refusal_time = std::exchange(job.refusal_time, std::nullopt);
  const IndexSet excluded_nodes = nodes_.get_excluded_nodes(job);
  const IndexSet nodes = context_.get_pool(job).get_live_nodes() - excluded_nodes;
  const IndexSet open_nodes = nodes - context_.get_pool(job).get_drained_nodes();
  const auto can_hold_job = [&](const IndexSet& candidates) {
    return job.shape.get_rank_count() != 0 &&
           context_.get_pool(job).can_hold(job.shape, job.get_resource_class(),
                                           context_.get_options(job).reshape_run_size, candidates);
  };
  if (job.is_pinned || can_hold_job(open_nodes)) return false;
  // A death changes the job's shape, and a drain alone does not.
  const IndexSet dead_nodes =
      context_.root->control_tree.mesh.get_view().dead_nodes - excluded_nodes;
  const bool fits_live_nodes = can_hold_job(nodes);
  const bool needs_dead_nodes = !fits_live_nodes || can_hold_job(open_nodes | dead_nodes);
  if (needs_dead_nodes && nodes_.reshape_job(job, open_nodes)) return false;
  if (fits_live_nodes || nodes_.reshape_job(job, nodes)) return false;
  job.refusal_time = refusal_time;
  if (!is_new && context_.get_options(job).is_detached && defer_refusal(job)) return false;
  wire::JobFinishedT result{.exit_status = kLaunchFailureStatus};
  if (job.entry.result) {
    result = *job.entry.result;
    result.reason += "; too few nodes are left for a retry";
  } else {
    const uint32_t slot_count =
        context_.get_pool(job).get_max_slot_count(nodes, job.get_resource_class());
    result.reason = fmt::format(
        "{} rank(s) on {} node(s) do not fit in the {}, which has {} live "
        "node(s){} with at most {} slot(s) each",
        job.shape.get_rank_count(), job.shape.get_all_nodes().size(),
        job.entry.spec->is_step ? "reservation" : "tree", nodes.size(),
        context_.get_options(job).excluded_hosts.empty() ? "" : " that are not excluded",
        slot_count);
    if (slot_count < context_.get_pool(job).get_max_slot_count(nodes, /*resource_class=*/0)) {
      result.reason += " that have the GPUs of a rank";
    }
    if (!job.shortage_reason.empty()) result.reason += "; " + job.shortage_reason;
  }
  is_new ? outcomes_.finish_job(job, std::move(result))
         : outcomes_.finish_job_throttled(job, std::move(result));
  return true;
}

}  // namespace banyan
