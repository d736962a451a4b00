// The part of JobQueue that starts runs.
#include <fmt/format.h>

#include "core/admission/job_queue.hpp"
#include "core/job/output_stream.hpp"
#include "core/job/slot_allocation.hpp"

namespace banyan {
namespace {

// Output that a launcher has not consumed, over all nodes of its jobs and on one of them.
constexpr size_t kSubmissionOutputWindowBytes = size_t{16} << 20;
constexpr size_t kMinOutputWindowBytes = size_t{4} << 10;
constexpr size_t kMaxOutputWindowBytes = size_t{4} << 20;
// Per task, so that a death waits neither for the placement of a whole queue nor for its records.
constexpr uint32_t kMaxStartCount = 32;

}  // namespace

void JobQueue::schedule_admission() {
  if (waiting_jobs_.empty()) return;
  admission_timer_.start_unless_pending(
      throttle_.is_backlog_full() ? Duration(LogThrottle::kPollInterval) : Duration(),
      [this] { throttle_.is_backlog_full() ? schedule_admission() : admit_jobs(); });
}

bool JobQueue::is_waiting_for_slots(const Job& job) const {
  return !job.lease_timer.is_pending() && !job.needs_drained_node && !job.refusal_time &&
         !is_suspended(job);
}

// A running job holds its slots until the attached jobs that its ranks have submitted end. These
// children therefore precede all other jobs, which may be waiting for those slots. If every run has
// a child and no child fits, the newest can never start. Returns false while a child waits.
bool JobQueue::admit_child_jobs() {
  std::erase_if(child_jobs_, [this](const auto& entry) { return !jobs_.contains(entry.second); });
  std::set<JobId> blocked_runs;
  Job* newest_waiting_job = nullptr;
  for (const auto& [order, job_id] : child_jobs_) {
    Job& job = jobs_.at(job_id);
    const JobId parent_id = find_owner_run(job.entry.spec->parent_job_id);
    if (!running_jobs_.contains(parent_id)) continue;
    if (!job.run_map && !job.entry.spec->is_step) {
      const bool is_ready = waiting_jobs_.contains(get_queue_key(job)) &&
                            is_waiting_for_slots(job) &&
                            ports_.can_start_job(job.entry.submission_id);
      const auto nodes = is_ready ? select_usable_nodes(job) : std::nullopt;
      if (!nodes) continue;
      if (auto blocks = pool_->choose_nodes(
              job.shape, job.get_resource_class(), get_options(job).reshape_run_size, *nodes,
              /*prefers_own_nodes=*/false, [this] { return root_->jobs.get_silent_nodes(); })) {
        start_run(job, std::move(*blocks));
      } else {
        newest_waiting_job = &job;
      }
    }
    blocked_runs.insert(parent_id);
  }
  if (newest_waiting_job == nullptr) return true;
  const auto is_blocked = [&](const auto& entry) {
    return blocked_runs.contains(entry.first) && !entry.second->entry.is_cancelled;
  };
  if (std::ranges::all_of(running_jobs_, is_blocked)) {
    finish_job(*newest_waiting_job,
               {.exit_status = kLaunchFailureStatus,
                .reason = fmt::format(
                    "the job can never start: its {} rank(s) need slots of running jobs that all "
                    "wait for jobs which they have submitted. Start those with --reserve and "
                    "omit --tree here, or run fewer of them at once",
                    newest_waiting_job->shape.get_rank_count())});
  }
  return false;
}

// A job that waits for anything but slots or its launcher lets later ones pass. One that waits for
// slots lets those of other submissions use only the nodes that it avoids.
void JobQueue::admit_jobs(const Job* preferred_job) {
  if (!is_admitting_) return;
  admit_steps();
  if (!admit_child_jobs()) return;
  std::optional<IndexSet> spare_nodes;
  std::set<SubmissionId> passed_submissions;
  uint32_t start_count = 0;
  for (auto entry = waiting_jobs_.begin(); entry != waiting_jobs_.end();) {
    const QueueKey key = entry->first;
    Job& job = *(entry++)->second;
    if (job.entry.spec->is_step || !is_waiting_for_slots(job)) continue;
    if (passed_submissions.contains(job.entry.submission_id)) {
      // A member with retries would fail on the spare nodes, before the retries that lead to their
      // drain have run. Last attempts all avoid them.
      if (job.entry.retry_count < job.entry.spec->max_retry_count) return;
      continue;
    }
    if (job.is_pinned) {
      if (!pool_->is_within_load_limits(job.shape, job.get_resource_class())) continue;
      start_run(job, job.shape.get_blocks());
    } else if (const auto nodes = select_usable_nodes(job)) {
      if (!ports_.can_start_job(job.entry.submission_id)) return;
      auto blocks = pool_->choose_nodes(
          job.shape, job.get_resource_class(), get_options(job).reshape_run_size,
          spare_nodes ? *nodes & *spare_nodes : *nodes, &job == preferred_job,
          [this] { return root_->jobs.get_silent_nodes(); });
      if (blocks) {
        start_run(job, std::move(*blocks));
        if (++start_count == kMaxStartCount) {
          schedule_admission();
          return;
        }
      } else {
        const IndexSet avoided_nodes = get_avoided_nodes(job) - *nodes;
        spare_nodes = spare_nodes ? *spare_nodes & avoided_nodes : avoided_nodes;
        if (spare_nodes->empty()) return;
        passed_submissions.insert(job.entry.submission_id);
      }
    } else if (!refuse_if_oversized(job)) {
      // A job that has a new shape may fit now, and keeps its position.
      if (select_usable_nodes(job)) {
        entry = waiting_jobs_.find(key);
        continue;
      }
      job.needs_drained_node = !job.refusal_time;
    }
    entry = waiting_jobs_.upper_bound(key);
  }
}

// Returns false if the submitter has fixed the job's shape, or `nodes` have too few slots.
bool JobQueue::reshape_job(Job& job, const IndexSet& nodes) {
  const wire::SubmitOptionsT& options = get_options(job);
  auto blocks =
      reshape_map(job.shape, get_pool(job).get_slot_counts(nodes, job.get_resource_class()),
                  options.reshape_run_size, options.keeps_node_count);
  if (!blocks) return false;
  job.entry.spec->map = std::move(*blocks);
  job.shape = JobMap::from_blocks(job.entry.spec->map).value_or(JobMap{});
  // A new root derives the shape again.
  job.needs_drained_node = false;
  return true;
}

bool JobQueue::refuse_if_oversized(Job& job, bool is_new) {
  if (job.entry.spec->is_step && refuse_if_orphaned(job)) return true;
  const std::optional<TimePoint> refusal_time = std::exchange(job.refusal_time, std::nullopt);
  const IndexSet excluded_nodes = get_excluded_nodes(job);
  const IndexSet nodes = get_pool(job).get_live_nodes() - excluded_nodes;
  const IndexSet open_nodes = nodes - get_pool(job).get_drained_nodes();
  const auto can_hold_job = [&](const IndexSet& candidates) {
    return job.shape.get_rank_count() != 0 &&
           get_pool(job).can_hold(job.shape, job.get_resource_class(),
                                  get_options(job).reshape_run_size, candidates);
  };
  if (job.is_pinned || can_hold_job(open_nodes)) return false;
  // A death changes the job's shape, and a drain alone does not.
  const IndexSet dead_nodes = root_->control_tree.mesh.get_view().dead_nodes - excluded_nodes;
  const bool fits_live_nodes = can_hold_job(nodes);
  const bool needs_dead_nodes = !fits_live_nodes || can_hold_job(open_nodes | dead_nodes);
  if (needs_dead_nodes && reshape_job(job, open_nodes)) return false;
  if (fits_live_nodes || reshape_job(job, nodes)) return false;
  job.refusal_time = refusal_time;
  if (!is_new && get_options(job).is_detached && defer_refusal(job)) return false;
  wire::JobFinishedT result{.exit_status = kLaunchFailureStatus};
  if (job.entry.result) {
    result = *job.entry.result;
    result.reason += "; too few nodes are left for a retry";
  } else {
    const uint32_t slot_count = get_pool(job).get_max_slot_count(nodes, job.get_resource_class());
    result.reason = fmt::format(
        "{} rank(s) on {} node(s) do not fit in the {}, which has {} live "
        "node(s){} with at most {} slot(s) each",
        job.shape.get_rank_count(), job.shape.get_all_nodes().size(),
        job.entry.spec->is_step ? "reservation" : "tree", nodes.size(),
        get_options(job).excluded_hosts.empty() ? "" : " that are not excluded", slot_count);
    if (slot_count < get_pool(job).get_max_slot_count(nodes, /*resource_class=*/0)) {
      result.reason += " that have the GPUs of a rank";
    }
    if (!job.shortage_reason.empty()) result.reason += "; " + job.shortage_reason;
  }
  is_new ? finish_job(job, std::move(result)) : finish_job_throttled(job, std::move(result));
  return true;
}

void JobQueue::avoid_nodes(const Job& job, const IndexSet& cause_nodes) {
  if (cause_nodes.empty()) return;
  node_outcomes_[job.entry.submission_id].cause_nodes |= cause_nodes;
}

// A node on which every member fails at once is always free, and would take most of them. Failures
// on many nodes are the program's. An attempt that can be retried avoids none, because its failure
// is the evidence for a drain.
IndexSet JobQueue::get_avoided_nodes(const Job& job) const {
  if (job.entry.retry_count < job.entry.spec->max_retry_count) return {};
  const auto entry = node_outcomes_.find(job.entry.submission_id);
  if (entry == node_outcomes_.end()) return {};
  const IndexSet live_nodes = pool_->get_live_nodes();
  IndexSet nodes = (entry->second.cause_nodes - entry->second.successful_nodes) & live_nodes;
  return nodes.size() <= live_nodes.size() / kNodesPerBadNode ? nodes : IndexSet();
}

// A retry avoids the nodes of earlier attempts, or at least those that made them fail. Excluding
// the nodes of get_avoided_nodes takes precedence over excluding all attempted nodes.
std::optional<IndexSet> JobQueue::select_usable_nodes(const Job& job) const {
  if (job.shape.get_rank_count() == 0) return std::nullopt;
  const IndexSet live_nodes = get_pool(job).get_live_nodes() - get_excluded_nodes(job);
  const IndexSet open_nodes = live_nodes - get_pool(job).get_drained_nodes();
  const IndexSet avoided_nodes = get_avoided_nodes(job);
  const IndexSet unattempted_nodes = open_nodes - IndexSet::from_wire(job.entry.attempted_nodes);
  const IndexSet non_cause_nodes = open_nodes - IndexSet::from_wire(job.entry.cause_nodes);
  std::vector<IndexSet> choices;
  if (!avoided_nodes.empty()) {
    choices = {unattempted_nodes - avoided_nodes, non_cause_nodes - avoided_nodes};
  }
  choices.insert(choices.end(), {unattempted_nodes, non_cause_nodes, open_nodes});
  // Nobody could resume a node of a cold launch.
  if (translate_map_) choices.push_back(live_nodes);
  for (IndexSet& nodes : choices) {
    if (get_pool(job).can_hold(job.shape, job.get_resource_class(),
                               get_options(job).reshape_run_size, nodes)) {
      return std::move(nodes);
    }
  }
  return std::nullopt;
}

std::vector<std::string> JobQueue::make_run_environment(const Job& job) const {
  static constexpr std::string_view kRetryCountPrefix = "BANYAN_RETRY_COUNT=";
  std::vector<std::string> variables = ledger_.get_environment(job.entry);
  // The submitter may be a rank of another job.
  std::erase_if(variables, [](const std::string& variable) {
    return variable.starts_with(kRetryCountPrefix);
  });
  if (job.entry.spec->max_retry_count != 0) {
    variables.push_back(fmt::format("{}{}", kRetryCountPrefix, job.entry.retry_count));
  }
  return variables;
}

void JobQueue::start_run(Job& job, std::vector<wire::MapBlock> blocks) {
  const wire::SubmitOptionsT& options = get_options(job);
  const bool has_client = !translate_map_ || job.entry.spec->is_step;
  const bool is_first_cold_run = !has_client && job.entry.run_index == 0;
  wire::JobSpecT spec = *job.entry.spec;
  spec.job_id = job.get_run_id();
  spec.map = std::move(blocks);
  spec.environment = make_run_environment(job);
  spec.is_detached = options.is_detached;
  if (has_client && !options.is_detached) {
    const size_t stream_count =
        size_t{job.shape.get_all_nodes().size()} * std::max(options.job_count, 1U);
    spec.output_window_bytes = std::clamp(kSubmissionOutputWindowBytes / stream_count,
                                          kMinOutputWindowBytes, kMaxOutputWindowBytes);
  }
  spec.output_suffix = get_retry_suffix(job.entry.retry_count);
  set_run_time_limit(job, spec);

  const JobMap map = JobMap::from_blocks(spec.map).value_or(JobMap{});
  if (spec.reserves_slots) spec.reserved_map = std::exchange(spec.map, {{map.get_node(0), 1, 1}});
  if (spec.is_step) {
    spec.child = std::make_unique<wire::ChildJobT>();
    spec.child->parent_run_id = spec.parent_job_id;
    spec.child->has_launcher = true;
  }
  job.entry.start_time_ms = ports_.get_wall_time_ms();
  add_run(job, map);
  recorder_.record_job(job.entry);
  rank_limits_.start_preparation(spec.job_id, spec.resource_class, map.get_all_nodes());
  log_job_event(
      job.entry, "job_started", map.get_all_nodes(),
      fmt::format("attempt {} with {} rank(s)", job.entry.retry_count + 1, map.get_rank_count()));
  if (has_client) {
    root_->jobs.get_launcher_reporter().report_phase(spec.job_id, wire::Phase::Admitted);
  }
  root_->jobs.submit_job(std::move(spec),
                         std::chrono::milliseconds(options.launch_timeout_ms) -
                             (is_first_cold_run ? tree_launch_duration_ : Duration()));
}

void JobQueue::add_run(Job& job, JobMap map, Duration age) {
  dequeue_job(job);
  running_jobs_.emplace(job.get_run_id(), &job);
  ++run_counts_[job.entry.submission_id];
  get_pool(job).add_job(map);
  job.run_map = std::move(map);
  if (job.entry.spec->reserves_slots) open_reservation(job);
  job.has_freed_slots = false;
  job.input_progress.reset();
  schedule_warning_signal(job, age);
}

void JobQueue::free_slots(Job& job) {
  if (!job.run_map || std::exchange(job.has_freed_slots, true)) return;
  get_pool(job).free_slots(*job.run_map);
  child_admission_->update_slots(job.get_run_id());
  rank_limits_.release_resources(job.get_run_id(), job.get_resource_class(),
                                 job.run_map->get_all_nodes());
  schedule_admission();
}

}  // namespace banyan
