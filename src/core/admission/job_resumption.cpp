// The part of JobQueue that lets detached jobs outlive the tree.
#include "core/admission/job_queue.hpp"

namespace banyan {

void JobQueue::import_queue(Root& root, StoredQueue queue, std::function<void()> on_imported) {
  if (!queue.jobs.empty()) {
    log_event(scheduler_, "queue_resumed", {}, "{} unfinished job(s) of the previous tree",
              queue.count_unfinished_jobs());
  }
  throttle_.attach_announcer(root.control_tree.announcer);
  const auto shared_queue = std::make_shared<const StoredQueue>(std::move(queue));
  RecordStore& records = root.control_tree.records;
  for (const auto& entry : shared_queue->submissions) {
    throttle_.run_task([&, shared_queue] { JobLedger::save_entry(records, entry.second); });
  }
  for (const auto& entry : shared_queue->jobs) {
    throttle_.run_task([&, shared_queue] { JobLedger::save_entry(records, entry.second); });
  }
  throttle_.run_task(std::move(on_imported));
}

void JobQueue::start_recording() {
  if (!ports_.write_queue) return;
  const auto describe_nodes = [this] {
    return wire::StoredNodesT{
        .hosts = ports_.get_host_names(),
        .dead_nodes = root_->control_tree.mesh.get_view().dead_nodes.to_wire()};
  };
  recorder_.start_recording(
      {.write_update = ports_.write_queue,
       .describe_nodes = describe_nodes,
       .is_running = [this](JobId id) { return find_run_id(id).has_value(); },
       .run_after_commit = std::bind_front(&JobQueue::run_after_commit, this)});
}

void JobQueue::settle_loaded_jobs() {
  for (const JobId job_id : get_unfinished_jobs()) {
    if (Job* job = find_job(job_id); job != nullptr && job->entry.is_interrupted) {
      dequeue_job(*job);
      throttle_.run_task([this, job_id] { end_interrupted_attempt(job_id); });
    }
  }
  for (const auto& [submission_id, submission] : ledger_.get_submissions()) {
    if (submission.unfinished_count != 0 && !submission.get_options().dependency_failure.empty()) {
      failed_submissions_.push_back(submission_id);
    }
  }
  fail_dependents();
}

void JobQueue::end_interrupted_attempt(JobId job_id) {
  Job* job = find_job(job_id);
  if (job == nullptr) return;
  job->entry.is_interrupted = false;
  end_attempt(*job, {.exit_status = kLaunchFailureStatus,
                     .reason = "the tree ended while the job was running",
                     .has_started = true});
}

void JobQueue::interrupt_job(wire::AbortJobT request) {
  Job* job = find_job(request.job_id);
  if (job == nullptr || !job->run_map) return;
  request.job_id = job->get_run_id();
  job->is_withdrawn |= root_->jobs.get_phase_name(request.job_id) == "preparing";
  root_->jobs.abort_job(request);
}

bool JobQueue::has_only_waiting_detached_jobs() const {
  return running_jobs_.empty() && attached_job_count_ == 0;
}

}  // namespace banyan
