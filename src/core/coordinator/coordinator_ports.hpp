// What the JobCoordinator needs from the root, and reports to it.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "core/job/job_protocol.hpp"

namespace banyan {

struct CoordinatorPorts {
  // Frames of launcher.fbs.
  std::function<void(JobId, const Frame&)> send_to_launcher;
  std::function<std::string(NodeIndex)> get_host_name;
  // Nodes that failure detection currently cannot reach.
  std::function<IndexSet()> get_suspects;
  // For the first time, every node of a job has voted.
  std::function<void()> on_job_prepared;
  StatisticsSource get_statistics;
  // The suspects, without nodes whose first answer is not yet due.
  std::function<IndexSet()> get_silent_nodes = get_suspects;
  // The job's slots are free, but its output may not be consumed yet. cause_nodes is as in its
  // result, and nullopt unless it has failed.
  std::function<void(JobId, const std::optional<IndexSet>& cause_nodes)> on_ranks_exited =
      [](JobId, const std::optional<IndexSet>&) {};
  // Precedes the run's result, unless another node's refusal has ended the run.
  std::function<void(NodeIndex, const wire::JobRefusedT&)> on_refusal =
      [](NodeIndex, const wire::JobRefusedT&) {};
  // The job's launcher has not consumed all output, which its nodes therefore wait for.
  std::function<bool(JobId)> is_output_pending = [](JobId) { return false; };
  // Dead nodes that have not crashed, as far as this root knows. Their ranks run until their
  // leases expire.
  std::function<IndexSet()> get_unreachable_dead_nodes = [] { return IndexSet(); };
  // Whether the refusals of a crashed node may come from its firewall. Its ranks then count as
  // running until confirm_exit, or until its lease has expired.
  std::function<bool(NodeIndex)> needs_exit_report = [](NodeIndex) { return false; };
  // A time at which all of these nodes were still alive, if this root knows one.
  std::function<std::optional<TimePoint>(const IndexSet&)> find_last_answer_time =
      [](const IndexSet&) { return std::nullopt; };
  // Every node has prepared the job. Its ranks start in `task`, which may run inline.
  std::function<void(JobId, std::function<void()> task)> run_before_start =
      [](JobId, const std::function<void()>& task) { task(); };
  // A detached job's ranks have all ended. `task` finishes it, and may run inline. Its argument is
  // true if something outside the tree has signalled the ranks to end, so that 0 is no success.
  std::function<void(std::function<void(bool)> task)> run_before_finish =
      [](const std::function<void(bool)>& task) { task(false); };
  // For a restored job, whose record does not have it.
  std::function<std::vector<std::string>(JobId)> get_environment = [](JobId) {
    return std::vector<std::string>();
  };
  // In place of the JobFinished of a spawned job.
  std::function<void(const wire::JobSpecT&, const wire::JobFinishedT&)> on_spawned_job_finished =
      [](const wire::JobSpecT&, const wire::JobFinishedT&) {};
};

}  // namespace banyan
