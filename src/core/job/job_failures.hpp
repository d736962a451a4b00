// The failures of one run of a job, from which its status and message follow.
//
// The first cause depends on the failures' times, not on the order in which they are added:
//
//   1. It is the earliest failure. A loss of nodes counts from its declaration.
//   2. A rank's failure may be a consequence of a loss that is declared later, as when a peer's
//      connection closes. It yields to a crash unless the node is known to have outlived it, and to
//      a silent node that is known not to have.
//   3. The cause that an earlier root has recorded yields only to a failure that is proven earlier.
//      No two hosts' clocks are compared, only the times since a sync point (sync_points.hpp).
//
// Where the times prove no order, the message also names the failure that may have come first.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/scheduler.hpp"
#include "core/topology/job_map.hpp"
#include "wire/job_generated.h"
#include "wire/job_record_generated.h"

namespace banyan {

// Below this lead of a FailureAge over another failure, the order of arrival is the better
// evidence.
inline constexpr std::chrono::milliseconds kMinAgeLead{25};
// Allows for two hosts' clock rates that differ by 1,000 ppm.
inline constexpr int kClockDriftDivisor = 1000;

// The text of a rank's failure.
std::string describe_abort(int exit_code, const std::string& message);

using NodeDescriber = std::function<std::string(const IndexSet& nodes)>;

// All times are on this root's clock.
class JobFailures {
 public:
  explicit JobFailures(uint64_t term) : term_(term) {}

  void restore_record(const wire::FailureRecordT& record);
  wire::FailureRecordT make_record() const;

  // `time` is not before the completion of the sync point's vote, under whichever root.
  void set_sync_point(uint64_t id, TimePoint time) {
    sync_point_id_ = id;
    sync_point_time_ = time;
  }
  // A failure that the root itself observes at `time`.
  void add_root_failure(wire::FailureT failure, TimePoint time);
  // `report_time` is not before the failure. Returns whether make_record may have changed.
  bool add_node_failure(NodeIndex origin, const wire::FailureT& failure, TimePoint report_time,
                        TimePoint now);
  // The first abort, whose announcement has arrived at `time`. Its failure is reported later.
  void add_pending_abort(wire::FailureT failure, TimePoint time) {
    pending_abort_ = TimedFailure{std::move(failure), time};
  }
  // Replaces an earlier failure of the same child job.
  void add_child_failure(const wire::FailureT& failure, TimePoint time);
  // For a failure that has been added.
  void add_failure_age(NodeIndex origin, const wire::FailureT& failure,
                       const wire::FailureAgeT& report, TimePoint report_time);
  // At last_answer_time, all of the nodes were still alive. By silence_time, which a crash does not
  // have, they had stopped answering.
  void add_loss(wire::FailureT failure, TimePoint now, std::optional<TimePoint> last_answer_time,
                std::optional<TimePoint> silence_time);
  // Every node that is not lost yet has answered an announcement that followed the first failure.
  void acknowledge_failure() { is_acknowledged_ = true; }
  // The same for `nodes` alone, since one silent node holds up that vote.
  void add_acknowledging_nodes(const IndexSet& nodes) { acknowledging_nodes_ |= nodes; }
  // Of the failure for which the root sends EndJob. Later calls have no effect.
  void set_end_trigger(const wire::FailureT& failure);
  void withdraw_failure(wire::FailureKind kind);

  bool empty() const { return !inherited_cause_ && !earliest_ && !time_limit_ && losses_.empty(); }
  const IndexSet& get_lost_nodes() const { return lost_nodes_; }
  // These three require a failure.
  wire::FailureT get_cause() const;
  // Orders the failures of different jobs.
  wire::FailureTime get_failure_time() const;
  // The cause, the other lost nodes, what ended a job that had outlived its cause, and a failure
  // that may have preceded the cause.
  std::string format_reason(const JobMap& map, const NodeDescriber& describe_nodes) const;

 private:
  struct TimedFailure {
    wire::FailureT failure;
    TimePoint time;
  };
  struct Loss {
    TimedFailure declaration;
    TimePoint cutoff_time;  // a rank's failure after it yields to the loss
    bool is_crash = false;  // the nodes may have lived until the declaration
  };

  // Returns whether it is the earliest so far.
  bool merge_failure(const wire::FailureT& failure, TimePoint time);
  const wire::FailureT& select_cause() const;
  // Null if select_cause is proven to precede every failure that is no loss.
  const wire::FailureT* find_concurrent_failure() const;
  void set_min_offset(wire::FailureT& failure, TimePoint time) const;
  void discard_inherited_cause(Duration lead);

  uint64_t term_;
  uint64_t sync_point_id_ = 0;
  std::optional<TimePoint> sync_point_time_;
  std::optional<TimedFailure> earliest_;  // neither a loss nor the time limit
  std::optional<TimedFailure> time_limit_;
  std::vector<Loss> losses_;  // in the order of their declaration
  TimePoint first_time_ = TimePoint::max();
  IndexSet lost_nodes_;
  IndexSet acknowledging_nodes_;
  std::map<std::string, IndexSet> error_nodes_;  // by the text of a NodeError
  // Of each rank, the first failure that has a status. It completes one with kUnknownExitCause.
  std::map<Rank, wire::FailureT> rank_exits_;
  std::optional<TimedFailure> pending_abort_;
  bool is_acknowledged_ = false;
  std::optional<wire::FailureT> end_trigger_;

  std::optional<wire::FailureT> inherited_cause_;
  std::optional<wire::FailureTime> inherited_time_;
  // When each node that has reported that cause repeated its report to this root.
  std::map<NodeIndex, TimePoint> repeat_times_;
  std::optional<TimePoint> inherited_lower_bound_;
  // The earliest failure that has preceded EndJob, and that its offset does not order with that
  // cause.
  std::optional<TimedFailure> unordered_failure_;
};

}  // namespace banyan
