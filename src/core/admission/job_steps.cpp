// The part of JobQueue that runs steps (core/job/reservation.hpp).
//
// A step is an attached job whose pool is the reservation of its parent run, in place of the tree.
// So it waits only for earlier steps of that run, and no other job waits for it. Its run is a child
// of the parent run, which therefore keeps its slots until every step has finished.
#include <csignal>

#include "core/admission/job_queue.hpp"
#include "core/job/slot_allocation.hpp"

namespace banyan {
namespace {

constexpr const char* kEndedReservationReason = "the member that reserves its slots has ended";

}  // namespace

NodePool& JobQueue::get_pool(const Job& job) {
  return job.parent_reservation ? job.parent_reservation->pool : *pool_;
}

const NodePool& JobQueue::get_pool(const Job& job) const {
  return job.parent_reservation ? job.parent_reservation->pool : *pool_;
}

bool JobQueue::is_step(JobId run_id) const {
  const auto entry = running_jobs_.find(run_id);
  return entry != running_jobs_.end() && entry->second->entry.spec->is_step;
}

void JobQueue::open_reservation(Job& job) {
  const JobMap& map = job.run_map.value();
  job.reservation = std::make_shared<Reservation>(
      Reservation{.pool = NodePool(root_->control_tree, decision_log_, rank_limits_, map),
                  .nodes = map.get_all_nodes()});
}

void JobQueue::close_reservation(Job& job) {
  if (!job.reservation || std::exchange(job.reservation->is_closed, true)) return;
  // Their launchers were descendants of the script, so nothing consumes their output.
  for (const JobId step_id : std::exchange(job.reservation->step_ids, {})) {
    discard_output(step_id);
    abort_job({.job_id = step_id,
               .exit_status = kLaunchFailureStatus,
               .reason = kEndedReservationReason,
               .signal_number = SIGKILL});
  }
}

void JobQueue::attach_step(Job& job) {
  const Job* parent = find_running_job(job.entry.spec->parent_job_id);
  if (parent == nullptr || !parent->reservation || parent->reservation->is_closed) return;
  job.parent_reservation = parent->reservation;
  job.parent_reservation->step_ids.insert(job.entry.job_id);
}

// Returns false unless it has finished the step.
bool JobQueue::refuse_if_orphaned(Job& job) {
  if (job.parent_reservation && !job.parent_reservation->is_closed &&
      root_->jobs.get_child_jobs().can_have_children(job.entry.spec->parent_job_id)) {
    return false;
  }
  finish_job(job, {.exit_status = kLaunchFailureStatus, .reason = kEndedReservationReason});
  return true;
}

// Steps that run side by side may wait for each other, so one that the free slots can hold in
// another shape takes that.
std::optional<std::vector<wire::MapBlock>> JobQueue::place_step(const Job& job,
                                                                const IndexSet& nodes) {
  NodePool& pool = get_pool(job);
  const wire::SubmitOptionsT& options = get_options(job);
  auto blocks = pool.choose_nodes(job.shape, job.get_resource_class(), options.reshape_run_size,
                                  nodes, /*prefers_own_nodes=*/true,
                                  [this] { return root_->jobs.get_silent_nodes(); });
  if (blocks) return blocks;
  return reshape_map(job.shape, pool.get_free_slot_counts(nodes, job.get_resource_class()),
                     options.reshape_run_size, options.keeps_node_count);
}

void JobQueue::admit_steps() {
  std::set<const Reservation*> full_reservations;
  for (auto entry = waiting_steps_.begin(); entry != waiting_steps_.end();) {
    const QueueKey key = entry->first;
    Job& job = *entry->second;
    if (!full_reservations.contains(job.parent_reservation.get()) && !refuse_if_oversized(job) &&
        is_waiting_for_slots(job) && ports_.can_start_job(job.entry.submission_id)) {
      const auto nodes = select_usable_nodes(job);
      if (auto blocks = nodes ? place_step(job, *nodes) : std::nullopt) {
        start_run(job, std::move(*blocks));
      } else {
        full_reservations.insert(job.parent_reservation.get());
      }
    }
    entry = waiting_steps_.upper_bound(key);
  }
}

}  // namespace banyan
