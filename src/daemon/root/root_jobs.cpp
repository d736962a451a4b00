// The part of RootDaemon that connects the JobQueue to the launcher, the queue store and Slurm.
#include <csignal>

#include "daemon/root/root_daemon.hpp"
#include "wire/broadcast_generated.h"

namespace banyan {

void RootDaemon::add_request_handlers() {
  requests_.add_handler<wire::DetachTree>([this](const wire::DetachTree&) { detach_launcher(); });
  requests_.add_handler<wire::JobSpecT>([this](const wire::JobSpecT& spec) {
    has_reservations_ |= spec.reserves_slots;
    serve_steps();
    queue_.add_job(kColdSubmissionId, spec);
  });
  requests_.add_handler<wire::AbortJobT>([this](const wire::AbortJobT& request) {
    const std::optional<JobId> run_id = queue_.find_run_id(request.job_id);
    queue_.abort_job(request);
    if (run_id && held_results_) held_results_->abort_run(*run_id, request);
  });
  requests_.add_handler<wire::OutputWritten>([this](const wire::OutputWritten& written) {
    if (held_results_) held_results_->confirm_output(written.frame_count());
  });
  requests_.add_handler<wire::RankInput>([this](const wire::RankInput& input, const Frame& frame) {
    queue_.send_input(input.job_id(), frame);
  });
  requests_.add_handler<wire::FilePart>([this](const wire::FilePart& part, const Frame& frame) {
    if (root_) process_.mesh->send_frame(part.node(), Channel::kMessage, frame);
  });
  requests_.add_handler<wire::SignalJobT>(
      [this](const wire::SignalJobT& request) { queue_.signal_job(request); });
  requests_.add_handler<wire::SuspendSubmission>([this](const wire::SuspendSubmission& request) {
    queue_.set_submission_suspended(kColdSubmissionId, request.is_suspended());
  });
}

JobQueue::Ports RootDaemon::make_queue_ports() {
  return {.send_to_submitter = std::bind_front(&RootDaemon::send_to_submitter, this),
          .get_wall_time_ms = &get_wall_time_ms,
          .flush_events = std::bind_front(&RootDaemon::flush_event_log, this),
          .can_start_job =
              [this](SubmissionId id) {
                const ClientService* service = find_client_service(id);
                return !(slurm_job_ && slurm_job_->is_checking_termination()) &&
                       (service == nullptr || service->can_start_job(id));
              },
          .is_output_pending =
              [this](SubmissionId id) {
                const ClientService* service = find_client_service(id);
                return service != nullptr && service->is_output_pending(id);
              },
          .on_run_terminated = [this] { check_slurm_termination(); },
          .on_job_requeued =
              [this] {
                if (clients_) clients_->stop_tree_if_idle();
              },
          .write_queue = std::bind_front(&RootDaemon::write_queue, this),
          .get_host_names = std::bind_front(&RootDaemon::get_host_names, this)};
}

void RootDaemon::write_queue(QueueUpdate update, QueueWriter::ResultHandler on_result) {
  if (!queue_writer_) {
    const wire::TreeDescriptionT& tree = clients_->get_description();
    const bool is_on_launch_host = process_.mesh->get_view().get_term() == 0 ||
                                   tree_options_.spawn_method == wire::SpawnMethod::Local;
    queue_writer_.emplace(
        process_.context, process_.event_log.get_directory(),
        QueueFileWriter({tree.queue_id, tree.queue_generation}, process_.bootstrap->get_key(),
                        is_on_launch_host ? QueueFileWriter::Location::kStoreHost
                                          : QueueFileWriter::Location::kAnyHost));
  }
  queue_writer_->write_update(std::move(update), std::move(on_result));
}

void RootDaemon::watch_slurm_job(wire::SpawnMethod spawn_method) {
  root_->control_tree.reporter.get_dispatcher().add_handler<wire::SlurmTermination>(
      [this](NodeIndex, const wire::SlurmTermination&) { check_slurm_termination(); });
  if (spawn_method != wire::SpawnMethod::Slurm) return;
  slurm_job_.emplace(
      process_.context, process_.scheduler,
      SlurmJobMonitor::Callbacks{
          .has_silent_nodes = [this] { return !process_.monitor.get_silent_nodes().empty(); },
          .on_suspension_changed =
              std::bind_front(&MonitorThread::set_nodes_suspended, &process_.monitor),
          .on_termination_checked =
              [this](bool has_ended) {
                if (has_ended) terminate_jobs("Slurm has ended the allocation");
                for (auto& task : std::exchange(finish_tasks_, {})) {
                  run_before_finish(std::move(task));
                }
                queue_.schedule_admission();
              }});
}

// A successor runs in the daemons' step, which also gets `scancel --signal=TERM`.
void RootDaemon::watch_successor_sigterm() {
  sigterm_watch_.emplace(process_.context, [this] {
    slurm_job_ ? check_slurm_termination() : terminate_jobs("the root daemon received SIGTERM");
  });
}

void RootDaemon::check_slurm_termination() {
  if (slurm_job_ && (clients_ || !is_resident_)) slurm_job_->check_termination();
}

// A rank may exit with 0 at Slurm's SIGTERM, before the root knows that the allocation has ended.
void RootDaemon::run_before_finish(std::function<void(bool)> task) {
  if (!is_terminating_ && slurm_job_ && slurm_job_->is_checking_termination()) {
    finish_tasks_.push_back(std::move(task));
  } else {
    task(is_terminating_);
  }
}

void RootDaemon::terminate_jobs(const std::string& cause) {
  is_terminating_ = true;
  if (clients_) {
    clients_->stop_tree(cause, /*keeps_queue=*/true);
  } else if (is_resident_) {
    fail_launch(cause);
  } else {
    queue_.abort_all_jobs(kSignalStatusBase + SIGTERM, cause);
  }
}

JobCoordinator::Ports RootDaemon::complete_coordinator_ports(JobCoordinator::Ports ports) {
  ports = queue_.add_coordinator_ports(std::move(ports));
  ports.run_before_finish = std::bind_front(&RootDaemon::run_before_finish, this);
  if (is_resident_ || !has_event_log_) return ports;
  held_results_.emplace(ports.send_to_launcher);
  ports.send_to_launcher = [this, route_frame = ports.send_to_launcher](JobId run_id,
                                                                        const Frame& frame) {
    queue_.is_step(run_id) ? route_frame(run_id, frame) : held_results_->route_frame(run_id, frame);
  };
  return ports;
}

void RootDaemon::send_to_submitter(SubmissionId submission_id, JobId job_id, const Frame& frame) {
  if (ClientService* service = find_client_service(submission_id)) {
    service->route_job_frame(submission_id, job_id, frame);
    return;
  }
  if (has_event_log_ && frame.type == kFrameType<wire::JobFinished> && queue_.is_idle()) {
    launcher_->send_after_log_flush(frame);
  } else {
    launcher_->send_frame(frame);
  }
}

}  // namespace banyan
