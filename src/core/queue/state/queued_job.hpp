// What the queue keeps about an unfinished job, beside its entry in the JobLedger.
#pragma once

#include <memory>
#include <set>
#include <tuple>

#include "core/queue/state/input_history.hpp"
#include "core/queue/state/input_progress.hpp"
#include "core/queue/state/job_ledger.hpp"
#include "core/queue/state/node_pool.hpp"

namespace banyan {

// The slots of a run that reserves them.
struct SlotReservation {
  NodePool pool;
  IndexSet nodes;
  std::set<JobId> step_ids;  // unfinished
  bool is_closed = false;    // its script has ended
};

// Pinned jobs come first.
using QueueKey = std::tuple<bool, int64_t, uint64_t>;

// An unfinished job.
struct QueuedJob {
  QueuedJob(wire::JobEntryT& entry, Scheduler& scheduler)
      : entry(entry),
        shape(JobMap::from_blocks(entry.spec->map).value_or(JobMap{})),
        time_limit_timer(scheduler),
        warning_timer(scheduler),
        lease_timer(scheduler),
        slot_timer(scheduler) {}

  JobId get_run_id() const { return entry.job_id + entry.run_index; }
  uint64_t get_resource_class() const { return entry.spec->resource_class; }
  QueueKey get_queue_key() const { return {!is_pinned, -int64_t{priority}, entry.order}; }

  wire::JobEntryT& entry;
  JobMap shape;
  std::optional<JobMap> run_map;                        // while it runs
  std::shared_ptr<SlotReservation> reservation;         // likewise, if it reserves slots
  std::shared_ptr<SlotReservation> parent_reservation;  // of a step, unless that had ended before
  bool has_freed_slots = false;
  bool is_pinned = false;  // to the nodes of `shape`
  bool needs_drained_node = false;
  std::optional<TimePoint> refusal_time;  // while the live nodes are too few for it
  bool is_warning_due = false;
  int32_t priority = 0;
  bool lacks_resources = false;      // a node of its last run can never hold its ranks
  bool is_overloading_node = false;  // a step whose last run a node has refused for its load
  std::string shortage_reason;       // of the last such run
  TimePoint submission_time;
  InputHistory input;
  std::optional<InputProgress> input_progress;  // of the run, from its first report
  Timer time_limit_timer;
  Timer warning_timer;
  Timer lease_timer;
  Timer slot_timer;  // while a failed run keeps its slots for its retry
};

}  // namespace banyan
