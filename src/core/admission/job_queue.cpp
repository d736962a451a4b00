// The part of JobQueue that takes jobs and requests, and describes them.
#include "core/admission/job_queue.hpp"

#include <ranges>

#include "core/base/event_log.hpp"
#include "wire/store_generated.h"

namespace banyan {

using std::chrono::milliseconds;

namespace {

// Longer than the detection of a silent node.
constexpr std::chrono::seconds kDetachedRefusalDelay{10};

// Of a waiting job. If it waits for a retry, it keeps the details of its last attempt.
wire::JobFinishedT make_abort_result(const wire::JobEntryT& entry, const wire::AbortJobT& request) {
  wire::JobFinishedT result = entry.result ? *entry.result : wire::JobFinishedT{};
  result.exit_status = request.exit_status;
  result.reason = request.reason;
  result.failure_time = {};
  return result;
}

}  // namespace

JobQueue::Job::Job(wire::JobEntryT& entry, Scheduler& scheduler)
    : entry(entry),
      shape(JobMap::from_blocks(entry.spec->map).value_or(JobMap{})),
      time_limit_timer(scheduler),
      warning_timer(scheduler),
      lease_timer(scheduler) {}

JobQueue::JobQueue(Scheduler& scheduler, Ports ports)
    : scheduler_(scheduler),
      ports_(std::move(ports)),
      creation_time_(scheduler.get_time()),
      admission_timer_(scheduler) {}

JobCoordinator::Ports JobQueue::add_coordinator_ports(JobCoordinator::Ports ports) {
  ports.send_to_launcher = [this](JobId run_id, const Frame& frame) {
    observe_run_frame(run_id, frame);
    route_frame(run_id, frame);
  };
  ports.on_ranks_exited = [this](JobId run_id, const IndexSet& cause_nodes) {
    Job* job = find_running_job(run_id);
    if (job == nullptr) return;
    avoid_nodes(*job, cause_nodes);
    if (job->reservation) {
      close_reservation(*job);  // its slots are in use until the run has finished
      return;
    }
    // Precedes the spec of the next job on these slots. A new root gets the vote again.
    if (job->run_map) {
      root_->control_tree.announcer.announce_frame(
          job->run_map->get_all_nodes(), make_frame(wire::ReleaseStoreT{.job_id = run_id}),
          Durability::kTransient);
    }
    free_slots(*job);
  };
  ports.on_refusal = std::bind_front(&JobQueue::record_shortage, this);
  ports.is_output_pending = [this](JobId run_id) {
    const Job* job = find_running_job(run_id);
    return job != nullptr && ports_.is_output_pending(job->entry.submission_id);
  };
  // After a power loss, a job whose ranks have started must not count as one that never ran.
  ports.run_before_start = [this](JobId run_id, std::function<void()> task) {
    const Job* job = find_running_job(run_id);
    if (job != nullptr && get_options(*job).is_detached) {
      recorder_.run_after_store([task = std::move(task)](bool /*is_stored*/) { task(); });
    } else {
      task();
    }
  };
  ports.get_environment = [this](JobId run_id) {
    const Job* job = find_running_job(run_id);
    return job == nullptr ? std::vector<std::string>() : make_run_environment(*job);
  };
  ports.on_spawned_job_finished = [this](const wire::JobSpecT& spec,
                                         const wire::JobFinishedT& result) {
    child_admission_->handle_finished_child(spec, result);
    schedule_admission();
  };
  return ports;
}

ChildAdmission::Ports JobQueue::make_child_ports() {
  const auto get_owner = [this](JobId run_id) {
    const Job& job = *running_jobs_.at(run_id);
    return ChildAdmission::Owner{.pool = job.reservation ? job.reservation->pool : get_pool(job),
                                 .held_map = job.run_map && !job.has_freed_slots && !job.reservation
                                                 ? &*job.run_map
                                                 : nullptr,
                                 .excluded_nodes = get_excluded_nodes(job),
                                 .launch_timeout = milliseconds(get_options(job).launch_timeout_ms),
                                 .is_suspended = is_suspended(job)};
  };
  return {.get_owner = get_owner,
          .get_environment =
              [this](JobId run_id) { return make_run_environment(*running_jobs_.at(run_id)); },
          .log_event =
              [this](JobId run_id, std::string type, IndexSet nodes, const std::string& text,
                     std::optional<int> exit_status) {
                log_job_event(running_jobs_.at(run_id)->entry, std::move(type), std::move(nodes),
                              text, exit_status);
              }};
}

void JobQueue::attach_root(Root& root, std::vector<uint32_t> slot_counts) {
  root_ = &root;
  pool_.emplace(root.control_tree, decision_log_, rank_limits_, std::move(slot_counts));
  child_admission_.emplace(root.control_tree, root.job_table, root.jobs, make_child_ports());
  root.control_tree.reporter.get_dispatcher().add_handler<wire::InputProgressT>(
      [this](NodeIndex origin, const wire::InputProgressT& report) {
        handle_input_progress(origin, report);
      });
  root.control_tree.mesh.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    if (newly_dead_nodes.empty()) return;
    recorder_.record_nodes();
    defer_detached_refusals();
    rank_limits_.forget_nodes(newly_dead_nodes);
    for (const auto& [run_id, job] : running_jobs_) {
      report_input_progress(*job);
    }
    if (!is_admitting_) return;
    refuse_oversized_jobs();
    schedule_admission();
  });
}

void JobQueue::refuse_oversized_jobs() {
  for (auto entry = waiting_jobs_.begin(); entry != waiting_jobs_.end();) {
    refuse_if_oversized(*(entry++)->second);
  }
}

// A death may be the first of the tree's end, and a resume cannot restore a job that has a result.
void JobQueue::defer_detached_refusals() {
  deferred_refusal_time_ = scheduler_.get_time() + kDetachedRefusalDelay;
}

// Returns false once the refusal is due. Later deaths do not postpone it.
bool JobQueue::defer_refusal(Job& job) {
  if (!job.refusal_time) job.refusal_time = deferred_refusal_time_;
  const Duration delay = *job.refusal_time - scheduler_.get_time();
  if (delay <= Duration()) return false;
  if (!refusal_timer_.is_pending() || *job.refusal_time < next_refusal_time_) {
    next_refusal_time_ = *job.refusal_time;
    refusal_timer_.start(delay, [this] {
      if (is_admitting_) refuse_oversized_jobs();
    });
  }
  return true;
}

void JobQueue::start_cold_tree(Root& root, MapTranslator translate_map,
                               std::vector<uint32_t> slot_counts,
                               std::vector<uint32_t> child_slot_counts) {
  attach_root(root, std::move(slot_counts));
  pool_->set_child_slot_counts(std::move(child_slot_counts));
  translate_map_ = std::move(translate_map);
  tree_launch_duration_ = scheduler_.get_time() - creation_time_;
  for (const JobId job_id : get_unfinished_jobs()) pin_job(jobs_.at(job_id));
  start_admission();
}

void JobQueue::abort_all_jobs(int exit_status, const std::string& reason) {
  if (tree_failure_) return;
  tree_failure_ = {.exit_status = exit_status, .reason = reason};
  for (const JobId job_id : get_unfinished_jobs()) {
    abort_job({.job_id = job_id, .exit_status = exit_status, .reason = reason});
  }
}

void JobQueue::fail_cold_tree(const std::string& reason) {
  abort_all_jobs(kLaunchFailureStatus, reason);
}

void JobQueue::attach_resident_tree(Root& root, std::vector<uint32_t> slot_counts) {
  std::ranges::replace(slot_counts, 0U, kMaxRanksPerNode);
  attach_root(root, std::move(slot_counts));
  decision_log_.attach_resident_tree(root.control_tree);
  throttle_.attach_announcer(root.control_tree.announcer);
  ledger_.attach_records(root.control_tree.records, throttle_);
  for (const auto& [submission_id, submission] : ledger_.get_submissions()) {
    if (submission.unfinished_count != 0) add_dependencies(submission_id);
  }
  // A step follows the job that reserves its slots.
  std::map<uint64_t, wire::JobEntryT*> entries_by_order;
  for (auto& [job_id, entry] : ledger_.get_jobs()) {
    if (entry.spec) entries_by_order.emplace(entry.order, &entry);
  }
  for (const auto& [order, unfinished_entry] : entries_by_order) {
    wire::JobEntryT& entry = *unfinished_entry;
    Job& job =
        track_job(entry, ledger_.get_age(entry.job_id) + milliseconds(entry.previous_age_ms));
    if (auto run = root.jobs.get_records().find_recorded_run(job.get_run_id())) {
      entry.start_time_ms = ports_.get_wall_time_ms() - run->age / milliseconds(1);
      add_run(job, std::move(run->map), run->age);
    } else {
      wait_for_lease(job);
    }
  }
}

void JobQueue::start_admission() {
  settle_loaded_jobs();
  is_admitting_ = true;
  load_suspensions();
  child_admission_->start_admission();
  // Nodes may have died during a new root's recovery, and a resumed queue may have fewer.
  if (!root_->control_tree.mesh.get_view().dead_nodes.empty()) defer_detached_refusals();
  refuse_oversized_jobs();
  admit_jobs();
}

std::optional<std::string> JobQueue::open_submission(const wire::SubmitOptionsT& options) {
  close_submission(options.submission_id);
  const JobLedger::Submission* known = ledger_.find_submission(options.submission_id);
  const size_t queued_count = waiting_jobs_.size() + blocked_jobs_.size() + reserved_job_count_;
  if (known == nullptr && options.is_resumed) return "the tree has forgotten the jobs";
  if (known == nullptr && queued_count + options.job_count > kMaxQueuedJobCount) {
    return fmt::format("the tree's queue is full: it has {} of {} jobs, and no room for {} more",
                       queued_count, kMaxQueuedJobCount, options.job_count);
  }
  const size_t known_count = known == nullptr ? 0 : known->job_ids.size();
  const auto missing_count =
      static_cast<uint32_t>(options.job_count - std::min<size_t>(known_count, options.job_count));
  if (missing_count != 0) {
    if (auto refusal = check_dependencies(known == nullptr ? options : known->get_options())) {
      return refusal;
    }
  }
  reserved_job_count_ += missing_count;
  open_submissions_[options.submission_id] = {.missing_job_count = missing_count,
                                              .has_found_tree_idle = jobs_.empty()};
  ledger_.add_submission(options);
  ledger_.set_expects_jobs(options.submission_id, missing_count != 0);
  if (missing_count != 0) add_dependencies(options.submission_id);
  // Only now, because a dependency may be among them.
  if (known == nullptr) ledger_.forget_old_results(options.submission_id);
  return std::nullopt;
}

void JobQueue::close_submission(SubmissionId submission_id) {
  const auto entry = open_submissions_.extract(submission_id);
  if (!entry) return;
  reserved_job_count_ -= entry.mapped().missing_job_count;
  ledger_.set_expects_jobs(submission_id, false);
  const JobLedger::Submission* submission = ledger_.find_submission(submission_id);
  if (submission == nullptr || submission->unfinished_count == 0) {
    dependencies_.remove_submission(submission_id);
  }
  if (submission != nullptr && submission->job_ids.empty()) {
    ledger_.release_submission(submission_id);
  }
}

bool JobQueue::expects_detached_jobs() const {
  return std::ranges::any_of(open_submissions_, [this](const auto& entry) {
    const JobLedger::Submission* submission = ledger_.find_submission(entry.first);
    return entry.second.missing_job_count != 0 && submission != nullptr &&
           submission->get_options().is_detached;
  });
}

void JobQueue::add_job(SubmissionId submission_id, wire::JobSpecT spec) {
  const auto open = open_submissions_.find(submission_id);
  const JobId job_id = spec.job_id;
  if (open == open_submissions_.end() || ledger_.find_job(job_id) != nullptr ||
      ledger_.find_submission(submission_id) == nullptr) {
    return;
  }
  const bool is_announced = open->second.missing_job_count != 0;
  if (is_announced) --reserved_job_count_;
  const bool is_last = is_announced && --open->second.missing_job_count == 0;
  Job& job = track_job(ledger_.add_job(submission_id, std::move(spec), ports_.get_wall_time_ms()),
                       /*age=*/{});
  if (is_last) ledger_.set_expects_jobs(submission_id, false);
  recorder_.record_new_job(job.entry);
  if (get_options(job).is_detached) {
    log_job_event(job.entry, "job_submitted", {}, fmt::format("{} rank(s)", job.entry.rank_count));
  }
  if (tree_failure_) {
    tree_failure_->job_id = job_id;
    abort_job(*tree_failure_);
  } else if (const std::string& failure = get_options(job).dependency_failure; !failure.empty()) {
    finish_job(job, {.exit_status = kLaunchFailureStatus, .reason = failure});
  } else if (depends_on_parent(job)) {
    finish_job(
        job,
        {.exit_status = kLaunchFailureStatus,
         .reason =
             "the job can never start: it depends on the job that waits for it; add --detach"});
  } else if (root_ != nullptr && (translate_map_ && !job.entry.spec->is_step
                                      ? pin_job(job)
                                      : !refuse_if_oversized(job, /*is_new=*/true))) {
    if (waiting_jobs_.size() == 1 || is_last) {
      admit_jobs(open->second.has_found_tree_idle ? &job : nullptr);
    } else {
      schedule_admission();
    }
  }
  if (is_last) report_waiting_jobs(submission_id);
}

JobQueue::Job& JobQueue::track_job(wire::JobEntryT& entry, Duration age) {
  Job& job = jobs_.try_emplace(entry.job_id, entry, scheduler_).first->second;
  job.submission_time = scheduler_.get_time() - age;
  job.priority = get_options(job).priority;
  if (is_blocked(entry.submission_id)) {
    blocked_jobs_.emplace(entry.order, &job);
  } else {
    enqueue_job(job);
  }
  if (entry.spec->is_step) attach_step(job);
  if (!get_options(job).is_detached) {
    ++attached_job_count_;
    if (entry.spec->parent_job_id != 0) child_jobs_.emplace(entry.order, entry.job_id);
  }
  start_time_limit(job);
  return job;
}

void JobQueue::enqueue_job(Job& job) {
  waiting_jobs_.emplace(get_queue_key(job), &job);
  if (job.entry.spec->is_step) waiting_steps_.emplace(get_queue_key(job), &job);
}

void JobQueue::dequeue_job(const Job& job) {
  waiting_steps_.erase(get_queue_key(job));
  waiting_jobs_.erase(get_queue_key(job));
  blocked_jobs_.erase(job.entry.order);
}

void JobQueue::save_job(const Job& job) {
  ledger_.save_job(job.entry);
  recorder_.record_job(job.entry);
}

// From 1. It counts from both ends, because a new job is usually near one.
size_t JobQueue::find_queue_position(const Job& job) const {
  auto earlier = waiting_jobs_.lower_bound(get_queue_key(job));
  auto later = earlier;
  for (size_t count = 0;; ++count, --earlier, ++later) {
    if (earlier == waiting_jobs_.begin()) return count + 1;
    if (later == waiting_jobs_.end()) return waiting_jobs_.size() - count + 1;
  }
}

// Retries may use the slots that a member without some of its nodes has on the others.
void JobQueue::add_remaining_slots(const JobMap& submitted_map) {
  for (const NodeIndex node : submitted_map.get_all_nodes().to_vector()) {
    std::vector<wire::MapBlock> blocks{{node, 1, submitted_map.get_ranks(node).size()}};
    if (translate_map_(blocks)) continue;
    const auto map = JobMap::from_blocks(blocks);
    if (map && pool_->get_live_nodes().contains(map->get_all_nodes())) pool_->add_slots(*map);
  }
}

// Returns false if the job's first attempt has failed instead.
bool JobQueue::pin_job(Job& job) {
  std::vector<wire::MapBlock> blocks = job.entry.spec->map;
  std::optional<std::string> failure = translate_map_(blocks);
  auto map = JobMap::from_blocks(blocks);
  if (!failure &&
      (!map || !root_->control_tree.mesh.get_all_nodes().contains(map->get_all_nodes()))) {
    failure = "the job map is invalid";
  }
  waiting_jobs_.erase(get_queue_key(job));
  if (failure || !map) {
    add_remaining_slots(job.shape);
    end_attempt(job, {.exit_status = kLaunchFailureStatus, .reason = failure.value_or("")});
    return false;
  }
  job.shape = std::move(*map);
  job.is_pinned = true;
  pool_->add_slots(job.shape);
  waiting_jobs_.emplace(get_queue_key(job), &job);
  return true;
}

void JobQueue::report_waiting_jobs(SubmissionId submission_id) {
  const std::vector<JobId>& job_ids = ledger_.find_submission(submission_id)->job_ids;
  std::vector<const Job*> jobs;
  for (const JobId job_id : job_ids) {
    const Job* job = find_job(job_id);
    if (job != nullptr && !job->run_map) jobs.push_back(job);
  }
  if (jobs.empty()) return;
  const Job& first = *jobs.front();
  const char* resource = first.needs_drained_node ? "drained nodes to be resumed" : "free slots";
  if (first.refusal_time) resource = "dead nodes to be replaced";
  const std::string cause =
      first.entry.spec->is_step
          ? "the slots of other steps"
          : fmt::format("{} (position {} in the queue)", resource, find_queue_position(first));
  const std::string text = fmt::format(
      "{}waiting for {}",
      job_ids.size() == 1 ? "" : fmt::format("{} of {} members are ", jobs.size(), job_ids.size()),
      dependencies_.has_submission(submission_id)
          ? fmt::format("{} other job(s) to succeed",
                        dependencies_.get_dependencies(submission_id).size())
          : cause);
  log_job_event(first.entry, "job_queued", {}, text);
  send_warning(first, text);
}

void JobQueue::run_after_commit(std::function<void()> task) const {
  root_ == nullptr ? task() : root_->control_tree.announcer.run_after_commit(std::move(task));
}

void JobQueue::send_after_commit(const Job& job, const Frame& frame) const {
  run_after_commit([this, submission_id = job.entry.submission_id, job_id = job.entry.job_id,
                    frame] { ports_.send_to_submitter(submission_id, job_id, frame); });
}

void JobQueue::send_warning(const Job& job, std::string text) const {
  send_after_commit(
      job, make_frame(wire::WarningT{.job_id = job.entry.job_id, .text = std::move(text)}));
}

void JobQueue::log_job_event(const wire::JobEntryT& entry, std::string type, IndexSet nodes,
                             const std::string& text, std::optional<int> exit_status) {
  decision_log_.log_event(
      {.type = std::move(type),
       .message = fmt::format("{} (member {}): {}", get_name(entry), entry.member_index, text),
       .nodes = std::move(nodes),
       .job_id = entry.job_id,
       .exit_status = exit_status,
       .submission_id = entry.submission_id});
}

void JobQueue::abort_job(wire::AbortJobT request) {
  Job* job = find_job(request.job_id);
  if (job == nullptr) return;
  if (!job->run_map) {
    finish_job(*job, make_abort_result(job->entry, request));
    return;
  }
  if (!std::exchange(job->entry.is_cancelled, true)) save_job(*job);
  request.job_id = job->get_run_id();
  root_->jobs.abort_job(request);
}

void JobQueue::abort_job_throttled(wire::AbortJobT request) {
  if (Job* job = find_job(request.job_id); job != nullptr && !job->run_map) {
    finish_job_throttled(*job, make_abort_result(job->entry, request));
  } else {
    abort_job(std::move(request));
  }
}

void JobQueue::finish_job_throttled(Job& job, wire::JobFinishedT result) {
  dequeue_job(job);
  schedule_admission();
  throttle_.run_task([this, job_id = job.entry.job_id, result = std::move(result)] {
    if (Job* unfinished_job = find_job(job_id)) finish_job(*unfinished_job, result);
  });
}

void JobQueue::send_input(JobId job_id, const Frame& frame) {
  Job* job = find_job(job_id);
  auto input = unpack_header<wire::RankInputT>(frame);
  if (job == nullptr || !input) return;
  const bool has_retries = job->entry.spec->max_retry_count != 0;
  if (has_retries) input->sequence = job->input.add_chunk(input->sequence, frame.payload);
  input->job_id = job->get_run_id();
  // Before an attempt has started, its rank 0 has no pipe.
  if (!job->run_map || (has_retries && !root_->jobs.is_running(input->job_id))) {
    return;
  }
  deliver_input(*job, make_frame(*input, frame.payload));
}

// The launcher repeats its input to a new root, so the log needs no copy.
void JobQueue::deliver_input(const Job& job, const Frame& frame) {
  if (job.run_map && job.entry.spec->has_input_for_all_ranks) {
    root_->control_tree.announcer.announce_frame(job.run_map->get_all_nodes(), frame,
                                                 Durability::kTransient);
  } else {
    root_->jobs.send_input(job.get_run_id(), frame);
  }
}

// A node repeats its report when the launcher has a new link, which may have missed the total.
void JobQueue::handle_input_progress(NodeIndex origin, const wire::InputProgressT& report) {
  Job* job = find_running_job(report.job_id);
  if (job == nullptr || !job->run_map) return;
  if (!job->input_progress) job->input_progress.emplace(job->run_map->get_all_nodes());
  const IndexSet& dead_nodes = root_->control_tree.mesh.get_view().dead_nodes;
  const uint64_t previous_total = job->input_progress->get_total_bytes(dead_nodes);
  const bool is_new =
      job->input_progress->add_report(origin, report.accepted_bytes, report.consumed_bytes);
  const bool is_repeated = !is_new && report.consumed_bytes >= previous_total;
  if (is_repeated || job->input_progress->get_total_bytes(dead_nodes) != previous_total) {
    report_input_progress(*job);
  }
}

void JobQueue::report_input_progress(Job& job) {
  if (!job.input_progress) return;
  handle_input_consumed(job, {.total_bytes = job.input_progress->get_total_bytes(
                                  root_->control_tree.mesh.get_view().dead_nodes)});
}

void JobQueue::discard_output(JobId job_id) {
  if (const auto run_id = find_run_id(job_id)) {
    root_->jobs.get_output_control().discard_output(*run_id);
  }
}

void JobQueue::update_nodes(ResidentNodes nodes) {
  pool_->update_nodes(std::move(nodes));
  host_index_.reset();
  excluded_nodes_.clear();
  for (const auto& [key, job] : waiting_jobs_) job->needs_drained_node = false;
  // It cancels the refusals of the jobs that fit again.
  if (is_admitting_ && refusal_timer_.is_pending()) refuse_oversized_jobs();
  schedule_admission();
}

void JobQueue::set_nodes_drained(const IndexSet& nodes, bool is_drained) {
  pool_->set_drained(nodes, is_drained, is_drained ? "banyan nodes drain" : "banyan nodes resume");
  for (const auto& [key, job] : waiting_jobs_) job->needs_drained_node = false;
  schedule_admission();
}

const wire::SubmitOptionsT& JobQueue::get_options(const Job& job) const {
  return ledger_.get_submissions().at(job.entry.submission_id).get_options();
}

IndexSet JobQueue::get_excluded_nodes(const Job& job) const {
  const auto& reservation = job.reservation ? job.reservation : job.parent_reservation;
  IndexSet unreserved_nodes =
      reservation ? root_->control_tree.mesh.get_all_nodes() - reservation->nodes : IndexSet();
  const std::vector<std::string>& hosts = get_options(job).excluded_hosts;
  if (hosts.empty()) return unreserved_nodes;
  if (!host_index_) host_index_.emplace(ports_.get_host_names());
  const auto [entry, is_new] = excluded_nodes_.try_emplace(job.entry.submission_id);
  if (is_new) entry->second = host_index_->find_nodes(hosts);
  return entry->second | unreserved_nodes;
}

const std::string& JobQueue::get_name(const wire::JobEntryT& entry) const {
  const std::string& name = ledger_.get_submissions().at(entry.submission_id).get_options().name;
  return name.empty() ? entry.program : name;
}

JobQueue::Job* JobQueue::find_job(JobId job_id) {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : &entry->second;
}

JobQueue::Job* JobQueue::find_running_job(JobId run_id) {
  const auto entry = running_jobs_.find(run_id);
  return entry == running_jobs_.end() ? nullptr : entry->second;
}

std::optional<JobId> JobQueue::find_run_id(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  if (entry == jobs_.end() || !entry->second.run_map) return std::nullopt;
  return entry->second.get_run_id();
}

IndexSet JobQueue::find_job_nodes() const {
  IndexSet nodes = pool_->find_job_nodes();
  for (const auto& [run_id, job] : root_->job_table.get_jobs()) {
    if (is_spawned(job.spec)) nodes |= job.map.get_all_nodes();
  }
  return nodes;
}

std::vector<JobId> JobQueue::get_unfinished_jobs() const {
  std::vector<JobId> job_ids;
  job_ids.reserve(jobs_.size());
  // A dependent precedes its dependencies, so that its own cause ends it.
  for (const auto& [order, job] : std::views::reverse(blocked_jobs_)) {
    job_ids.push_back(job->entry.job_id);
  }
  for (const auto& [key, job] : waiting_jobs_) job_ids.push_back(job->entry.job_id);
  for (const auto& [run_id, job] : running_jobs_) job_ids.push_back(job->entry.job_id);
  return job_ids;
}

void JobQueue::complete_status(wire::TreeStatusT& status) const {
  if (pool_) {
    status.drained_nodes = (pool_->get_drained_nodes() & pool_->get_live_nodes()).to_wire();
    pool_->describe_slots(status);
  }
  for (const auto& job : status.jobs) {
    if (const auto parent = running_jobs_.find(job->parent_job_id); parent != running_jobs_.end()) {
      job->parent_job_id = parent->second->entry.job_id;
    }
    const auto entry = running_jobs_.find(job->job_id);
    if (entry == running_jobs_.end()) continue;
    job->job_id = entry->second->entry.job_id;
    job->is_detached = get_options(*entry->second).is_detached;
  }
  const auto add_job_status = [&](const Job& job) {
    status.jobs.push_back(
        make_job_status(*job.entry.spec, root_ == nullptr ? "launching" : "queued"));
    status.jobs.back()->is_detached = get_options(job).is_detached;
  };
  for (const auto& [key, job] : waiting_jobs_) add_job_status(*job);
  for (const auto& [order, job] : blocked_jobs_) add_job_status(*job);
}

std::unique_ptr<wire::JobSummaryT> JobQueue::summarize_job(const wire::JobEntryT& entry) const {
  auto summary = std::make_unique<wire::JobSummaryT>(wire::JobSummaryT{
      .job_id = entry.job_id,
      .member_index = entry.member_index,
      .name = get_name(entry),
      .program = entry.program,
      .is_detached = ledger_.get_submissions().at(entry.submission_id).get_options().is_detached,
      .rank_count = entry.rank_count,
      .phase = "queued",
      .attempt_count = entry.retry_count,
      .submission_time_ms = entry.submission_time_ms,
      .start_time_ms = entry.start_time_ms,
      .end_time_ms = entry.end_time_ms,
      .priority = ledger_.get_submissions().at(entry.submission_id).get_options().priority});
  if (blocked_jobs_.contains(entry.order) && dependencies_.has_submission(entry.submission_id)) {
    summary->pending_dependency_count = dependencies_.get_dependencies(entry.submission_id).size();
  }
  if (!entry.spec) {
    summary->phase = "finished";
    summary->attempt_count = entry.result->attempt_count;
    summary->nodes = entry.result->nodes;
    summary->exit_status = entry.result->exit_status;
    summary->reason = entry.result->reason;
  } else if (const Job& job = jobs_.at(entry.job_id); job.run_map) {
    summary->phase = root_->jobs.get_phase_name(job.get_run_id());
    summary->nodes = job.run_map->get_all_nodes().to_wire();
    ++summary->attempt_count;
  }
  return summary;
}

}  // namespace banyan
