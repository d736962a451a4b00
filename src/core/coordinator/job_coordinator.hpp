// The root's side of the job protocol (core/job/job_protocol.hpp). It starts runs, and passes each
// vote and report to the class of this directory that handles it.
#pragma once

#include <optional>
#include <string>

#include "core/coordinator/failure_handler.hpp"

namespace banyan {

// Subtracts the time for which a job has waited from its time limit, if it has one.
void reduce_time_limit(wire::JobSpecT& spec, Duration elapsed);

class JobCoordinator {
 public:
  using Ports = CoordinatorPorts;

  JobCoordinator(ControlTree& tree, JobTable& job_table, Ports ports);

  void set_rank_describer(FailureHandler::RankDescriber describer) {
    failure_handler_.set_rank_describer(std::move(describer));
  }
  // Attaches a spec with a `child` to its parent.
  void submit_job(wire::JobSpecT spec, Duration launch_timeout);
  void signal_job(const wire::SignalJobT& request);
  // `frame` is a RankInput.
  void send_input(JobId job_id, const Frame& frame);
  void abort_job(const wire::AbortJobT& request) { failure_handler_.abort_job(request); }
  // Likewise, but if no rank has been told to start, the result has is_start_withheld.
  void withdraw_job(const wire::AbortJobT& request);
  void confirm_truncation(JobId job_id);
  void confirm_exit(NodeIndex node) { terminator_.confirm_exit(node); }
  // `time` is on this root's clock.
  wire::FailureTime make_failure_time(TimePoint time) const;
  // Whether all ranks have started, and the job is not being ended.
  bool is_running(JobId job_id) const;
  // For display. Empty for an unknown job.
  std::string_view get_phase_name(JobId job_id) const;
  IndexSet get_silent_nodes() const { return ports_.get_silent_nodes(); }
  // On a new root: continues the jobs in the tree's records. The previous root may already have
  // sent a job's JobFinished.
  void restore_jobs();

  ChildJobs& get_child_jobs() { return children_; }
  LauncherReporter& get_launcher_reporter() { return launcher_; }
  OutputControl& get_output_control() { return output_; }
  const RunRecords& get_records() const { return records_; }
  std::string describe_nodes(const IndexSet& nodes) const { return results_.describe_nodes(nodes); }
  std::vector<std::string> get_host_names(const IndexSet& nodes) const {
    return results_.get_host_names(nodes);
  }

 private:
  ChildJobs::Ports make_child_ports();
  void add_vote_handlers();
  void add_report_handlers();
  void add_forwarding_handlers();
  JobRun& add_run(const Job& job, Duration launch_timeout, Duration age);
  void announce_spec(const JobRun& run, const wire::JobSpecT& spec);
  void handle_prepared_vote(JobRun& run);
  // `delay` is as JobRun::attempt_delay. Only the first call has an effect.
  void start_attempt_timer(JobRun& run, Duration delay);
  void start_ranks(JobId job_id, TimePoint prepared_time);
  void request_truncation(JobRun& run);
  void restore_job(const wire::JobRecordT& record, Duration age);

  ControlTree& tree_;
  JobTable& job_table_;
  Ports ports_;
  RunTable runs_;
  RunRecords records_{tree_, job_table_, runs_};
  ResultBuilder results_{ports_};
  LauncherReporter launcher_{runs_, ports_, results_};
  OutputControl output_{tree_, runs_, launcher_};
  ChildJobs children_{tree_, runs_, records_, results_, launcher_, make_child_ports()};
  RunTerminator terminator_{tree_,    job_table_, runs_,   ports_,   records_,
                            results_, launcher_,  output_, children_};
  FailureHandler failure_handler_{tree_,    runs_,     ports_,    records_,
                                  results_, launcher_, children_, terminator_};
  bool has_prepared_job_ = false;
};

}  // namespace banyan
