#include "core/queue/job_admission.hpp"

#include <fmt/format.h>

#include "core/job/slot_allocation.hpp"

namespace banyan {
namespace {

// Per task, so that a death waits neither for the placement of a whole queue nor for its records.
constexpr uint32_t kMaxStartCount = 32;

}  // namespace

void JobAdmission::schedule_admission() {
  if (context_.jobs.waiting_jobs.empty()) return;
  admission_timer_.start_unless_pending(
      context_.throttle.is_backlog_full() ? Duration(LogThrottle::kPollInterval) : Duration(),
      [this] { context_.throttle.is_backlog_full() ? schedule_admission() : admit_jobs(); });
}

bool JobAdmission::is_waiting_for_slots(const QueuedJob& job) const {
  return !job.lease_timer.is_pending() && !job.needs_drained_node && !job.refusal_time &&
         !signals_.is_suspended(job);
}

void JobAdmission::admit_steps() {
  std::set<const SlotReservation*> full_reservations;
  for (auto entry = context_.jobs.waiting_steps.begin();
       entry != context_.jobs.waiting_steps.end();) {
    const QueueKey key = entry->first;
    QueuedJob& job = *entry->second;
    if (!full_reservations.contains(job.parent_reservation.get()) &&
        !oversized_jobs_.refuse_if_oversized(job) && is_waiting_for_slots(job) &&
        context_.ports.can_start_job(job.entry.submission_id)) {
      const auto nodes = nodes_.select_usable_nodes(job);
      if (auto blocks = nodes ? nodes_.place_step(job, *nodes) : std::nullopt) {
        starter_.start_run(job, std::move(*blocks));
      } else {
        full_reservations.insert(job.parent_reservation.get());
      }
    }
    entry = context_.jobs.waiting_steps.upper_bound(key);
  }
}

bool JobAdmission::start_or_wait_for_slots(QueuedJob& job) {
  const bool is_ready = context_.jobs.waiting_jobs.contains(job.get_queue_key()) &&
                        is_waiting_for_slots(job) &&
                        context_.ports.can_start_job(job.entry.submission_id);
  const auto nodes = is_ready ? nodes_.select_usable_nodes(job) : std::nullopt;
  if (!nodes) return false;
  if (auto blocks = context_.pool->choose_nodes(
          job.shape, job.get_resource_class(), context_.get_options(job).reshape_run_size, *nodes,
          /*prefers_own_nodes=*/false, [this] { return context_.root->jobs.get_silent_nodes(); })) {
    starter_.start_run(job, std::move(*blocks));
  }
  return true;
}

bool JobAdmission::start_unblocked_jobs(QueuedJob& job,
                                        std::vector<QueuedJob*>& jobs_without_slots) {
  bool waits_for_runs = true;
  std::set<SubmissionId> full_submissions;
  for (QueuedJob* unblocked_job : dependencies_.list_unblocked_jobs(job)) {
    const SubmissionId submission_id = unblocked_job->entry.submission_id;
    if (unblocked_job->run_map || full_submissions.contains(submission_id)) continue;
    if (unblocked_job->entry.spec->is_step || !start_or_wait_for_slots(*unblocked_job)) {
      waits_for_runs = false;
    } else if (!unblocked_job->run_map) {
      jobs_without_slots.push_back(unblocked_job);
      full_submissions.insert(submission_id);
    }
  }
  return waits_for_runs;
}

// An owner's borrowed slots can return while it waits, if it has a spawned job that does not wait.
bool JobAdmission::can_fit_after_spawned_jobs(std::span<QueuedJob* const> jobs,
                                              const std::set<JobId>& submitter_ids) const {
  std::set<JobId> waiting_ids;
  for (const JobId submitter_id : submitter_ids) {
    for (const Job* job = context_.root->job_table.find_job(submitter_id);
         job != nullptr && is_spawned(job->spec);
         job = context_.root->job_table.find_job(job->spec.child->parent_run_id)) {
      waiting_ids.insert(job->id);
    }
  }
  std::map<NodeIndex, uint32_t> returning_counts;
  for (const auto& [owner_id, counts] : context_.child_admission->get_borrowed_counts()) {
    if (std::ranges::all_of(context_.root->jobs.get_child_jobs().list_spawned_jobs(owner_id),
                            [&](JobId job_id) { return waiting_ids.contains(job_id); })) {
      continue;
    }
    for (const auto& [node, count] : counts) returning_counts[node] += count;
  }
  return !returning_counts.empty() && std::ranges::any_of(jobs, [&](const QueuedJob* job) {
    const IndexSet nodes = nodes_.select_usable_nodes(*job).value_or(IndexSet());
    auto slot_counts = context_.pool->get_free_slot_counts(nodes, job->get_resource_class());
    for (const auto& [node, count] : returning_counts) {
      if (nodes.contains(node)) slot_counts[node] += count;
    }
    return allocate_slots(job->shape, slot_counts, context_.get_options(*job).reshape_run_size)
        .has_value();
  });
}

// A running job holds its slots until the attached jobs that its ranks have submitted end. These
// children and their dependencies therefore precede all other jobs, which may be waiting for those
// slots. If every run has a child and none of that work can start, the newest child never will.
// Returns false while some of it waits for slots.
bool JobAdmission::admit_child_jobs() {
  std::erase_if(context_.jobs.child_jobs, [this](const auto& entry) {
    return !context_.jobs.all_jobs.contains(entry.second);
  });
  std::set<JobId> blocked_runs;
  std::set<JobId> submitter_ids;
  std::vector<QueuedJob*> jobs_without_slots;
  std::map<SubmissionId, bool> waits_for_runs;
  QueuedJob* newest_waiting_job = nullptr;
  for (const auto& [order, job_id] : context_.jobs.child_jobs) {
    QueuedJob& job = context_.jobs.all_jobs.at(job_id);
    const JobId parent_id = context_.find_owner_run(job.entry.spec->parent_job_id);
    if (!context_.jobs.running_jobs.contains(parent_id)) continue;
    if (!job.run_map && !job.entry.spec->is_step) {
      // The members of a submission have the same dependencies.
      const SubmissionId submission_id = job.entry.submission_id;
      const auto [entry, is_new] = waits_for_runs.try_emplace(submission_id);
      if (is_new || !dependencies_.is_blocked(submission_id)) {
        entry->second = start_unblocked_jobs(job, jobs_without_slots);
      }
      if (!entry->second) continue;
      if (!job.run_map) newest_waiting_job = &job;
    }
    blocked_runs.insert(parent_id);
    submitter_ids.insert(job.entry.spec->parent_job_id);
  }
  const auto is_blocked = [&](const auto& entry) {
    return blocked_runs.contains(entry.first) && !entry.second->entry.is_cancelled;
  };
  if (newest_waiting_job != nullptr &&
      std::ranges::all_of(context_.jobs.running_jobs, is_blocked) &&
      !can_fit_after_spawned_jobs(jobs_without_slots, submitter_ids)) {
    outcomes_.finish_job(
        *newest_waiting_job,
        {.exit_status = kLaunchFailureStatus,
         .reason = fmt::format(
             "the job can never start: its {} rank(s) need slots of running jobs that all "
             "wait for jobs which they have submitted. Start those with --reserve and "
             "omit --tree here, or run fewer of them at once",
             newest_waiting_job->shape.get_rank_count())});
    return false;
  }
  return jobs_without_slots.empty();
}

// A job that waits for anything but slots or its launcher lets later ones pass. One that waits for
// slots lets those of other submissions use only the nodes that it avoids.
void JobAdmission::admit_jobs(const QueuedJob* preferred_job) {
  if (!context_.is_admitting) return;
  admit_steps();
  if (!admit_child_jobs()) return;
  std::optional<IndexSet> spare_nodes;
  std::set<SubmissionId> passed_submissions;
  uint32_t start_count = 0;
  for (auto entry = context_.jobs.waiting_jobs.begin();
       entry != context_.jobs.waiting_jobs.end();) {
    const QueueKey key = entry->first;
    QueuedJob& job = *(entry++)->second;
    if (job.entry.spec->is_step || !is_waiting_for_slots(job)) continue;
    if (passed_submissions.contains(job.entry.submission_id)) {
      // A member with retries would fail on the spare nodes, before the retries that lead to their
      // drain have run. Last attempts all avoid them, and no member uses an excluded one.
      if (spare_nodes && job.entry.retry_count < job.entry.spec->max_retry_count) {
        spare_nodes = *spare_nodes & nodes_.get_excluded_nodes(job);
        if (spare_nodes->empty()) return;
      }
      continue;
    }
    if (job.is_pinned) {
      if (!context_.pool->is_within_load_limits(job.shape, job.get_resource_class())) continue;
      starter_.start_run(job, job.shape.get_blocks());
    } else if (const auto nodes = nodes_.select_usable_nodes(job)) {
      if (!context_.ports.can_start_job(job.entry.submission_id)) return;
      auto blocks = context_.pool->choose_nodes(
          job.shape, job.get_resource_class(), context_.get_options(job).reshape_run_size,
          spare_nodes ? *nodes & *spare_nodes : *nodes, &job == preferred_job,
          [this] { return context_.root->jobs.get_silent_nodes(); });
      if (blocks) {
        starter_.start_run(job, std::move(*blocks));
        if (++start_count == kMaxStartCount) {
          schedule_admission();
          return;
        }
      } else {
        const IndexSet avoided_nodes =
            context_.pool->get_live_nodes() - context_.pool->get_drained_nodes() - *nodes;
        spare_nodes = spare_nodes ? *spare_nodes & avoided_nodes : avoided_nodes;
        if (spare_nodes->empty()) return;
        passed_submissions.insert(job.entry.submission_id);
      }
    } else if (!oversized_jobs_.refuse_if_oversized(job)) {
      // A job that has a new shape may fit now, and keeps its position.
      if (nodes_.select_usable_nodes(job)) {
        entry = context_.jobs.waiting_jobs.find(key);
        continue;
      }
      job.needs_drained_node = !job.refusal_time;
    }
    entry = context_.jobs.waiting_jobs.upper_bound(key);
  }
}

}  // namespace banyan
