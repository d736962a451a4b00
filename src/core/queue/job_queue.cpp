#include "core/queue/job_queue.hpp"

#include "core/base/event_log.hpp"
#include "wire/store_generated.h"

namespace banyan {

using std::chrono::milliseconds;

namespace {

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

JobQueue::JobQueue(Scheduler& scheduler, Ports ports)
    : context_(scheduler, std::move(ports), [this] { schedule_admission(); }),
      creation_time_(scheduler.get_time()) {}

JobCoordinator::Ports JobQueue::add_coordinator_ports(JobCoordinator::Ports ports) {
  ports.send_to_launcher = [this](JobId run_id, const Frame& frame) {
    observe_run_frame(run_id, frame);
    route_frame(run_id, frame);
  };
  ports.on_ranks_exited = [this](JobId run_id, const std::optional<IndexSet>& cause_nodes) {
    QueuedJob* job = context_.jobs.find_running_job(run_id);
    if (job == nullptr) return;
    if (cause_nodes) nodes_.avoid_nodes(*job, *cause_nodes);
    if (job->reservation) {
      outcomes_.close_reservation(*job);  // its slots are in use until the run has finished
      return;
    }
    // Precedes the spec of the next job on these slots. A new root gets the vote again.
    if (job->run_map) {
      context_.root->control_tree.announcer.announce_frame(
          job->run_map->get_all_nodes(), make_frame(wire::ReleaseStoreT{.job_id = run_id}),
          Durability::kTransient);
    }
    cause_nodes ? outcomes_.free_slots_after_failure(*job) : outcomes_.free_slots(*job);
  };
  ports.on_refusal = std::bind_front(&JobOutcomes::record_shortage, &outcomes_);
  ports.is_output_pending = [this](JobId run_id) {
    const QueuedJob* job = context_.jobs.find_running_job(run_id);
    return job != nullptr && context_.ports.is_output_pending(job->entry.submission_id);
  };
  ports.run_before_start = std::bind_front(&JobQueue::run_after_stored_start, this);
  ports.get_environment = [this](JobId run_id) {
    const QueuedJob* job = context_.jobs.find_running_job(run_id);
    return job == nullptr ? std::vector<std::string>() : starter_.make_run_environment(*job);
  };
  ports.on_spawned_job_finished = [this](const wire::JobSpecT& spec,
                                         const wire::JobFinishedT& result) {
    context_.child_admission->handle_finished_child(spec, result);
    admission_.schedule_admission();
  };
  return ports;
}

// After a power loss, a job whose ranks have started must not count as one that never ran.
// The wait has no limit, so a drain during it revises the choice of nodes.
void JobQueue::run_after_stored_start(JobId run_id, std::function<void()> task) {
  const QueuedJob* job = context_.jobs.find_running_job(run_id);
  if (job == nullptr || !context_.get_options(*job).is_detached) {
    task();
    return;
  }
  context_.recorder.run_after_store([this, run_id, task = std::move(task)] {
    const QueuedJob* held_job = context_.jobs.find_running_job(run_id);
    if (held_job == nullptr || !held_job->run_map ||
        context_.root->jobs.get_phase_name(run_id) != "preparing") {
      return;
    }
    if ((held_job->run_map->get_all_nodes() & context_.pool->get_drained_nodes()).empty()) {
      task();
    } else {
      outcomes_.interrupt_job({.job_id = held_job->entry.job_id,
                               .exit_status = kLaunchFailureStatus,
                               .reason = "one of its nodes was drained before the start"});
    }
  });
}

ChildAdmission::Ports JobQueue::make_child_ports() {
  const auto get_owner = [this](JobId run_id) {
    const QueuedJob& job = *context_.jobs.running_jobs.at(run_id);
    return ChildAdmission::Owner{
        .pool = job.reservation ? job.reservation->pool : context_.get_pool(job),
        .held_map =
            job.run_map && !job.has_freed_slots && !job.reservation ? &*job.run_map : nullptr,
        .excluded_nodes = nodes_.get_excluded_nodes(job),
        .launch_timeout = milliseconds(context_.get_options(job).launch_timeout_ms),
        .is_suspended = signals_.is_suspended(job)};
  };
  return {.get_owner = get_owner,
          .get_environment =
              [this](JobId run_id) {
                return starter_.make_run_environment(*context_.jobs.running_jobs.at(run_id));
              },
          .log_event =
              [this](JobId run_id, std::string type, IndexSet nodes, const std::string& text,
                     std::optional<int> exit_status) {
                notifier_.log_job_event(context_.jobs.running_jobs.at(run_id)->entry,
                                        std::move(type), std::move(nodes), text, exit_status);
              }};
}

void JobQueue::attach_root(Root& root, std::vector<uint32_t> slot_counts) {
  context_.root = &root;
  context_.pool.emplace(root.control_tree, context_.decision_log, context_.rank_limits,
                        std::move(slot_counts));
  context_.child_admission.emplace(root.control_tree, root.job_table, root.jobs,
                                   make_child_ports());
  root.control_tree.reporter.get_dispatcher().add_handler<wire::InputProgressT>(
      [this](NodeIndex origin, const wire::InputProgressT& report) {
        input_.handle_input_progress(origin, report);
      });
  root.control_tree.mesh.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    if (newly_dead_nodes.empty()) return;
    context_.recorder.record_nodes();
    oversized_jobs_.defer_detached_refusals();
    context_.rank_limits.forget_nodes(newly_dead_nodes);
    for (const auto& [run_id, job] : context_.jobs.running_jobs) {
      input_.report_input_progress(*job);
    }
    reconsider_waiting_jobs();
  });
}

void JobQueue::start_cold_tree(Root& root, MapTranslator translate_map,
                               std::vector<uint32_t> slot_counts,
                               std::vector<uint32_t> child_slot_counts) {
  attach_root(root, std::move(slot_counts));
  context_.pool->set_child_slot_counts(std::move(child_slot_counts));
  translate_map_ = std::move(translate_map);
  context_.is_cold = true;
  starter_.set_tree_launch_duration(context_.scheduler.get_time() - creation_time_);
  for (const JobId job_id : context_.jobs.get_unfinished_jobs()) {
    pin_job(context_.jobs.all_jobs.at(job_id));
  }
  start_admission();
}

void JobQueue::abort_all_jobs(int exit_status, const std::string& reason) {
  if (tree_failure_) return;
  tree_failure_ = {.exit_status = exit_status, .reason = reason};
  for (const JobId job_id : context_.jobs.get_unfinished_jobs()) {
    outcomes_.abort_job({.job_id = job_id, .exit_status = exit_status, .reason = reason});
  }
}

void JobQueue::fail_cold_tree(const std::string& reason) {
  abort_all_jobs(kLaunchFailureStatus, reason);
}

void JobQueue::import_queue(Root& root, StoredQueue queue, std::function<void()> on_imported) {
  if (!queue.jobs.empty()) {
    log_event(context_.scheduler, "queue_resumed", {}, "{} unfinished job(s) of the previous tree",
              queue.count_unfinished_jobs());
  }
  context_.throttle.attach_announcer(root.control_tree.announcer);
  const auto shared_queue = std::make_shared<const StoredQueue>(std::move(queue));
  RecordStore& records = root.control_tree.records;
  for (const auto& entry : shared_queue->submissions) {
    context_.throttle.run_task([&, shared_queue] { JobLedger::save_entry(records, entry.second); });
  }
  for (const auto& entry : shared_queue->jobs) {
    context_.throttle.run_task([&, shared_queue] { JobLedger::save_entry(records, entry.second); });
  }
  context_.throttle.run_task(std::move(on_imported));
}

void JobQueue::attach_resident_tree(Root& root, std::vector<uint32_t> slot_counts) {
  std::ranges::replace(slot_counts, 0U, kMaxRanksPerNode);
  attach_root(root, std::move(slot_counts));
  context_.decision_log.attach_resident_tree(root.control_tree);
  context_.throttle.attach_announcer(root.control_tree.announcer);
  context_.ledger.attach_records(root.control_tree.records, context_.throttle);
  for (const auto& [submission_id, submission] : context_.ledger.get_submissions()) {
    if (submission.unfinished_count != 0) dependencies_.add_dependencies(submission_id);
  }
  // A step follows the job that reserves its slots.
  std::map<uint64_t, wire::JobEntryT*> entries_by_order;
  for (auto& [job_id, entry] : context_.ledger.get_jobs()) {
    if (entry.spec) entries_by_order.emplace(entry.order, &entry);
  }
  for (const auto& [order, unfinished_entry] : entries_by_order) {
    wire::JobEntryT& entry = *unfinished_entry;
    QueuedJob& job = track_job(
        entry, context_.ledger.get_age(entry.job_id) + milliseconds(entry.previous_age_ms));
    if (auto run = root.jobs.get_records().find_recorded_run(job.get_run_id())) {
      entry.start_time_ms = context_.ports.get_wall_time_ms() - run->age / milliseconds(1);
      starter_.add_run(job, std::move(run->map), run->attempt_age);
    } else {
      outcomes_.wait_for_lease(job);
    }
  }
}

void JobQueue::start_recording() {
  if (!context_.ports.write_queue) return;
  const auto describe_nodes = [this] {
    return wire::StoredNodesT{
        .hosts = context_.ports.get_host_names(),
        .dead_nodes = context_.root->control_tree.mesh.get_view().dead_nodes.to_wire()};
  };
  context_.recorder.start_recording(
      {.tree = &context_.root->control_tree,
       .write_update = context_.ports.write_queue,
       // The jobs are the other tree's now, so this one must not give them results.
       .on_superseded = [this] { context_.root->shutdown.stop_subtree(); },
       .describe_nodes = describe_nodes,
       .is_running = [this](JobId id) { return context_.jobs.find_run_id(id).has_value(); }});
}

void JobQueue::start_admission() {
  resolve_loaded_jobs();
  context_.is_admitting = true;
  signals_.load_suspensions();
  context_.child_admission->start_admission();
  // Nodes may have died during a new root's recovery, and a resumed queue may have fewer.
  if (!context_.root->control_tree.mesh.get_view().dead_nodes.empty()) {
    oversized_jobs_.defer_detached_refusals();
  }
  oversized_jobs_.refuse_oversized_jobs();
  admission_.admit_jobs();
}

void JobQueue::resolve_loaded_jobs() {
  for (const JobId job_id : context_.jobs.get_unfinished_jobs()) {
    if (QueuedJob* job = context_.jobs.find_job(job_id);
        job != nullptr && job->entry.is_interrupted) {
      context_.jobs.dequeue_job(*job);
      context_.throttle.run_task([this, job_id] { outcomes_.end_interrupted_attempt(job_id); });
    }
  }
  dependencies_.fail_loaded_dependents();
}

void JobQueue::add_job(SubmissionId submission_id, wire::JobSpecT spec) {
  OpenSubmission* open = submissions_.find_submission(submission_id);
  const JobId job_id = spec.job_id;
  if (open == nullptr || context_.ledger.find_job(job_id) != nullptr ||
      context_.ledger.find_submission(submission_id) == nullptr) {
    return;
  }
  const bool is_last = submissions_.count_job(*open);
  QueuedJob& job = track_job(
      context_.ledger.add_job(submission_id, std::move(spec), context_.ports.get_wall_time_ms()),
      /*age=*/{});
  if (is_last) context_.ledger.set_expects_jobs(submission_id, false);
  context_.recorder.record_new_job(job.entry);
  if (context_.get_options(job).is_detached) {
    notifier_.log_job_event(job.entry, "job_submitted", {},
                            fmt::format("{} rank(s)", job.entry.rank_count));
  }
  if (tree_failure_) {
    tree_failure_->job_id = job_id;
    outcomes_.abort_job(*tree_failure_);
  } else if (const std::string& failure = context_.get_options(job).dependency_failure;
             !failure.empty()) {
    outcomes_.finish_job(job, {.exit_status = kLaunchFailureStatus, .reason = failure});
  } else if (dependencies_.depends_on_parent(job)) {
    outcomes_.finish_job(
        job,
        {.exit_status = kLaunchFailureStatus,
         .reason =
             "the job can never start: it depends on the job that waits for it; add --detach"});
  } else if (context_.root != nullptr &&
             (context_.is_cold && !job.entry.spec->is_step
                  ? pin_job(job)
                  : !oversized_jobs_.refuse_if_oversized(job, /*is_new=*/true))) {
    if (context_.jobs.waiting_jobs.size() == 1 || is_last) {
      admission_.admit_jobs(open->has_found_tree_idle ? &job : nullptr);
    } else {
      admission_.schedule_admission();
    }
  }
  if (is_last) status_.report_waiting_jobs(submission_id);
}

QueuedJob& JobQueue::track_job(wire::JobEntryT& entry, Duration age) {
  QueuedJob& job =
      context_.jobs.all_jobs.try_emplace(entry.job_id, entry, context_.scheduler).first->second;
  job.submission_time = context_.scheduler.get_time() - age;
  job.priority = context_.get_options(job).priority;
  if (dependencies_.is_blocked(entry.submission_id)) {
    context_.jobs.blocked_jobs.emplace(entry.order, &job);
  } else {
    context_.jobs.enqueue_job(job);
  }
  if (entry.spec->is_step) attach_step(job);
  if (!context_.get_options(job).is_detached) {
    ++context_.jobs.attached_job_count;
    if (entry.spec->parent_job_id != 0) context_.jobs.child_jobs.emplace(entry.order, entry.job_id);
  }
  outcomes_.start_time_limit(job);
  return job;
}

void JobQueue::attach_step(QueuedJob& job) {
  const QueuedJob* parent = context_.jobs.find_running_job(job.entry.spec->parent_job_id);
  if (parent == nullptr || !parent->reservation || parent->reservation->is_closed) return;
  job.parent_reservation = parent->reservation;
  job.parent_reservation->step_ids.insert(job.entry.job_id);
}

// Retries may use the slots that a member without some of its nodes has on the others.
void JobQueue::add_remaining_slots(const JobMap& submitted_map) {
  for (const NodeIndex node : submitted_map.get_all_nodes().to_vector()) {
    std::vector<wire::MapBlock> blocks{{node, 1, submitted_map.get_ranks(node).size()}};
    if (translate_map_(blocks)) continue;
    const auto map = JobMap::from_blocks(blocks);
    if (map && context_.pool->get_live_nodes().contains(map->get_all_nodes())) {
      context_.pool->add_slots(*map);
    }
  }
}

// Returns false if the job's first attempt has failed instead.
bool JobQueue::pin_job(QueuedJob& job) {
  std::vector<wire::MapBlock> blocks = job.entry.spec->map;
  std::optional<std::string> failure = translate_map_(blocks);
  auto map = JobMap::from_blocks(blocks);
  if (!failure &&
      (!map || !context_.root->control_tree.mesh.get_all_nodes().contains(map->get_all_nodes()))) {
    failure = "the job map is invalid";
  }
  context_.jobs.waiting_jobs.erase(job.get_queue_key());
  if (failure || !map) {
    add_remaining_slots(job.shape);
    outcomes_.end_attempt(job,
                          {.exit_status = kLaunchFailureStatus, .reason = failure.value_or("")});
    return false;
  }
  job.shape = std::move(*map);
  job.is_pinned = true;
  context_.pool->add_slots(job.shape);
  context_.jobs.waiting_jobs.emplace(job.get_queue_key(), &job);
  return true;
}

void JobQueue::observe_run_frame(JobId run_id, const Frame& frame) {
  if (const auto* result = get_header<wire::JobFinished>(frame)) {
    const QueuedJob* job = context_.jobs.find_running_job(run_id);
    if (job != nullptr && !job->entry.is_cancelled &&
        result->exit_status() == kSignalStatusBase + SIGTERM) {
      context_.ports.on_run_terminated();
    }
  } else if (const auto* phase = get_header<wire::PhaseEnded>(frame)) {
    QueuedJob* job = context_.jobs.find_running_job(run_id);
    if (phase->phase() != wire::Phase::Prepared || job == nullptr || !job->run_map) return;
    context_.rank_limits.complete_preparation(run_id, job->run_map->get_all_nodes());
    // The time of a detached job's attempt counts from now.
    if (context_.get_options(*job).is_detached) signals_.schedule_warning_signal(*job, {});
    // The suspension began while the run was preparing. A node stops each rank as it starts.
    if (signals_.is_suspended(*job)) {
      signals_.signal_job({.job_id = job->entry.job_id, .signal_number = SIGSTOP});
    }
  }
}

void JobQueue::route_frame(JobId run_id, const Frame& frame) {
  QueuedJob* job = context_.jobs.find_running_job(run_id);
  if (job == nullptr) return;
  if (auto result = unpack_header<wire::JobFinishedT>(frame)) {
    outcomes_.end_run(*job, std::move(*result));
    return;
  }
  if (const auto consumed = unpack_header<wire::InputConsumedT>(frame)) {
    input_.handle_input_consumed(*job, *consumed);
    return;
  }
  if (frame.type == kFrameType<wire::JobFailed> &&
      job->entry.retry_count < job->entry.spec->max_retry_count) {
    return;
  }
  if (const auto phase = unpack_header<wire::PhaseEndedT>(frame);
      phase && phase->phase == wire::Phase::Started) {
    input_.replay_input(*job);
    signals_.send_due_warning_signal(*job);
  }
  context_.ports.send_to_submitter(
      job->entry.submission_id, job->entry.job_id,
      translate_frame<wire::RankOutputT, wire::PhaseEndedT, wire::WarningT, wire::NodeSpanT,
                      wire::JobFailedT, wire::TruncationRequestT>(frame, job->entry));
}

void JobQueue::update_nodes(ResidentNodes nodes) {
  context_.pool->update_nodes(std::move(nodes));
  nodes_.clear_caches();
  reconsider_waiting_jobs();
}

void JobQueue::set_nodes_drained(const IndexSet& nodes, bool is_drained) {
  context_.pool->set_drained(nodes, is_drained,
                             is_drained ? "banyan nodes drain" : "banyan nodes resume");
  reconsider_waiting_jobs();
}

// It also cancels the deferred refusals of the jobs that fit again.
void JobQueue::reconsider_waiting_jobs() {
  for (const auto& [key, job] : context_.jobs.waiting_jobs) job->needs_drained_node = false;
  if (!context_.is_admitting) return;
  oversized_jobs_.refuse_oversized_jobs();
  admission_.schedule_admission();
}

IndexSet JobQueue::find_job_nodes() const {
  IndexSet nodes = context_.pool->find_job_nodes();
  for (const auto& [run_id, job] : context_.root->job_table.get_jobs()) {
    if (is_spawned(job.spec)) nodes |= job.map.get_all_nodes();
  }
  return nodes;
}

bool JobQueue::has_only_waiting_detached_jobs() const {
  return context_.jobs.running_jobs.empty() && context_.jobs.attached_job_count == 0;
}

}  // namespace banyan
