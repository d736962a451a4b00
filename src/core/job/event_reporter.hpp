// Reports to the root the failures and warnings of one job on this node, and when the first failure
// has occurred.
#pragma once

#include "core/job/job_protocol.hpp"
#include "core/job/sync_points.hpp"

namespace banyan {

class EventReporter {
 public:
  // The arguments must outlive this object, whose destruction cancels pending reports.
  EventReporter(ControlTree& tree, const Job& job, const SyncPointTimes& sync_points)
      : tree_(tree), job_(job), sync_points_(sync_points) {}

  // Call it before the JobPrepared vote.
  void record_prepared_time() { prepared_time_ = tree_.mesh.get_scheduler().get_time(); }
  // Call it when EndJob has arrived.
  void record_end() { is_ending_ = true; }
  // Of a rank that is dead, but whose process has not exited.
  void add_pending_exit(Rank rank) { pending_exit_ranks_.insert(rank); }
  void remove_pending_exit(Rank rank) { pending_exit_ranks_.erase(rank); }
  bool has_pending_exit(Rank rank) const { return pending_exit_ranks_.contains(rank); }

  // Failures that follow each other closely share a report.
  void add_failure(wire::RanksFailedT failure);
  // Sends that report now.
  void report_failures();
  void request_abort(int exit_status, std::string reason, bool follows_early_death = false);
  // `event` is a failure, which repeat_events sends to a new root.
  void report_event(const Frame& event);
  void repeat_events();
  // `notice` is no failure, and is sent once.
  void report_notice(const Frame& notice) {
    last_event_sequence_ = tree_.reporter.send_report(notice);
  }
  void report_pending_abort(const wire::AbortPendingT& abort);
  // Call it before add_failure for a rank's abort.
  void record_abort_time();
  // Call it after each acknowledgement from the root.
  void report_failure_age();

  bool has_reported_failure() const { return !reported_events_.empty(); }
  // Only that rank can be the job's first cause.
  bool is_first_failed_rank(Rank rank) const { return rank == first_failed_rank_; }
  bool has_unacknowledged_events() const {
    return tree_.reporter.get_acknowledged_sequence(Lane::kEvents) < last_event_sequence_;
  }

 private:
  void set_first_failure_time(TimePoint time);

  ControlTree& tree_;
  const Job& job_;
  const SyncPointTimes& sync_points_;
  IndexSet pending_exit_ranks_;
  std::optional<Rank> first_failed_rank_;
  std::optional<wire::RanksFailedT> unreported_failures_;
  std::vector<Frame> reported_events_;
  uint64_t last_event_sequence_ = 0;
  std::optional<TimePoint> prepared_time_;
  bool is_ending_ = false;
  // Of the first of reported_events_. The sequence is 0 once it is acknowledged.
  std::optional<TimePoint> first_failure_time_;
  bool has_failed_before_end_ = false;
  uint64_t first_failure_sequence_ = 0;
  // Of this node's AbortPending.
  TimePoint pending_abort_time_;
  uint64_t pending_abort_sequence_ = 0;
  Timer report_timer_{tree_.mesh.get_scheduler()};
};

}  // namespace banyan
