// A job's life on the control tree, between the root's JobCoordinator and each node's JobRunner:
//
//   JobSpec (down)     JobPrepared (vote)   programs and directories are checked; nothing runs
//   StartJob (down)    JobStarted (vote)    ranks are executed; the launch has succeeded
//   RanksFailed (report), RanksDied (down)  any number of times
//   AcknowledgeFailure (down), its vote     which nodes have outlived a rank's failure
//   AbortJob (report), EndJob (down)        a signal, a grace period, then SIGKILL
//   JobDrained (vote)  RemoveJob (down)     all ranks have exited and the root has their output
//
// In a resident tree a new root continues every job (run_records.hpp, stdio_relay.hpp).
#pragma once

#include "core/control/control_tree.hpp"
#include "core/job/failure_policy.hpp"
#include "core/job/job_table.hpp"
#include "wire/job_generated.h"
#include "wire/launcher_generated.h"

namespace banyan {

// RanksFailed.cause of a death whose exit is pending. That exit replaces it, and its status.
inline constexpr const char* kUnknownExitCause = "lost its program before it finalized";

// The margin is for the headers of the announcements and records that contain a spec.
inline constexpr size_t kMaxJobSpecSize = kMaxFrameSize - (size_t{64} << 10);

// The key of all its ballots; they differ in type.
inline VoteKey get_job_vote_key(JobId job_id) { return {job_id, UINT64_MAX, UINT64_MAX}; }

// On a node: votes FailureAcknowledged for each AcknowledgeFailure.
void answer_failure_announcements(ControlTree& tree, JobTable& job_table);

template <typename Combine>
wire::Statistics combine_statistics(const wire::Statistics& left, const wire::Statistics& right,
                                    Combine combine) {
  return {combine(left.bytes_sent(), right.bytes_sent()),
          combine(left.bytes_received(), right.bytes_received()),
          combine(left.connections_opened(), right.connections_opened()),
          combine(left.resent_messages(), right.resent_messages()),
          combine(left.peak_memory_bytes(), right.peak_memory_bytes())};
}

inline void merge_prepared_votes(wire::JobPreparedT& total, const wire::JobPreparedT& vote) {
  if (vote.rendezvous_port != 0) total.rendezvous_port = vote.rendezvous_port;
}
void merge_drained_votes(wire::JobDrainedT& total, const wire::JobDrainedT& vote);

// The counters' growth since `baseline`, with the current peak memory.
wire::Statistics subtract_baseline(const wire::Statistics& current,
                                   const wire::Statistics& baseline);

using StatisticsSource = std::function<wire::Statistics()>;

}  // namespace banyan
