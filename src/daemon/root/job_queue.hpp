#pragma once

#include <list>

#include "core/root.hpp"

namespace banyan {

// The jobs of a resident tree that wait for free slots. They start in the order of submission.
class JobQueue {
 public:
  struct Callbacks {
    // The job is about to be submitted to the JobCoordinator.
    std::function<void(JobId)> on_admitted;
    // A Warning, or the JobFinished of a job that leaves the queue without starting.
    std::function<void(JobId, const Frame&)> send_to_launcher;
  };

  // slot_counts is as in wire::TreeDescription.
  JobQueue(Root& root, std::vector<uint32_t> slot_counts, Callbacks callbacks);

  // spec.map gives the job's shape; the queue chooses the nodes. With prefers_own_nodes it chooses
  // those of spec.map if the job can start on them at once.
  void add_job(const wire::JobSpecT& spec, Duration launch_timeout, bool prefers_own_nodes);
  // Ignores a job that is not queued.
  void abort_job(const wire::AbortJobT& request);
  // Call when slots have become free.
  void schedule_admission();
  void append_statuses(wire::TreeStatusT& status) const;

 private:
  struct Entry {
    Entry(const wire::JobSpecT& spec, Duration launch_timeout, Scheduler& scheduler);

    wire::JobSpecT spec;
    JobMap shape;
    Duration launch_timeout;
    TimePoint submission_time;
    Timer time_limit_timer;
  };

  void admit_jobs(bool prefers_own_nodes = false);
  void refuse_oversized_jobs();
  bool refuse_if_oversized(const Entry& entry);
  std::vector<uint32_t> get_live_slot_counts() const;
  std::optional<std::vector<wire::MapBlock>> choose_nodes(const JobMap& shape,
                                                          bool prefers_own_nodes) const;

  Root& root_;
  Mesh& mesh_;
  std::vector<uint32_t> slot_counts_;
  Callbacks callbacks_;
  std::list<Entry> entries_;
  Timer admission_timer_;
};

}  // namespace banyan
