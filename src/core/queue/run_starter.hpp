// Turns a job and the nodes chosen for it into a run of the JobCoordinator.
#pragma once

#include "core/queue/job_notifier.hpp"
#include "core/queue/job_signals.hpp"

namespace banyan {

class RunStarter {
 public:
  RunStarter(QueueContext& context, const JobNotifier& notifier, JobSignals& signals)
      : context_(context), notifier_(notifier), signals_(signals) {}

  std::vector<std::string> make_run_environment(const QueuedJob& job) const;
  void start_run(QueuedJob& job, std::vector<wire::MapBlock> blocks);
  void add_run(QueuedJob& job, JobMap map, Duration attempt_age = {});
  // Of a cold launch. It counts against the launch timeout of each job's first run.
  void set_tree_launch_duration(Duration duration) { tree_launch_duration_ = duration; }

 private:
  void set_run_time_limit(const QueuedJob& job, wire::JobSpecT& spec) const;
  void open_reservation(QueuedJob& job);

  QueueContext& context_;
  const JobNotifier& notifier_;
  JobSignals& signals_;
  Duration tree_launch_duration_{};
};

}  // namespace banyan
