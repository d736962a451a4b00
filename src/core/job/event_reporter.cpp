#include "core/job/event_reporter.hpp"

namespace banyan {
namespace {

// After a report of failures, further ones are collected for this long. If all ranks fail, the root
// gets a bounded number of reports per second, and they leave few gaps in the dead set.
Duration get_failure_report_interval(const Job& job) {
  constexpr Duration kMinInterval = std::chrono::milliseconds(20);
  constexpr Duration kIntervalPerNode = std::chrono::microseconds(60);
  return std::max<Duration>(kMinInterval, job.map.get_all_nodes().size() * kIntervalPerNode);
}

}  // namespace

void EventReporter::add_failure(wire::RanksFailedT failure) {
  if (!first_failed_rank_) first_failed_rank_ = failure.rank;
  // The root classifies a report as a whole.
  if (unreported_failures_ &&
      is_tolerated(job_.spec, *unreported_failures_) != is_tolerated(job_.spec, failure)) {
    report_failures();
  }
  if (auto& batch = unreported_failures_) {
    batch->dead_ranks.insert(batch->dead_ranks.end(), failure.dead_ranks.begin(),
                             failure.dead_ranks.end());
    batch->ends_job = batch->ends_job || failure.ends_job;
  } else {
    batch = std::move(failure);
  }
  if (!report_timer_.is_pending()) report_failures();
}

void EventReporter::report_failures() {
  if (!unreported_failures_) return;
  unreported_failures_->has_pending_exit = !pending_exit_ranks_.empty();
  report_event(make_frame(*unreported_failures_));
  tree_.mesh.notify_rank_failure();
  unreported_failures_.reset();
  report_timer_.start(get_failure_report_interval(job_), [this] { report_failures(); });
}

void EventReporter::request_abort(int exit_status, std::string reason, bool follows_early_death) {
  report_event(make_frame(wire::AbortJobT{.job_id = job_.id,
                                          .exit_status = exit_status,
                                          .reason = std::move(reason),
                                          .follows_early_death = follows_early_death}));
}

void EventReporter::report_event(const Frame& event) {
  reported_events_.push_back(event);
  last_event_sequence_ = tree_.reporter.send_report(event);
  if (reported_events_.size() > 1) return;
  first_failure_sequence_ = last_event_sequence_;
  set_first_failure_time(tree_.mesh.get_scheduler().get_time());
}

void EventReporter::set_first_failure_time(TimePoint time) {
  if (first_failure_time_) return;
  first_failure_time_ = time;
  has_failed_before_end_ = !is_ending_;
}

void EventReporter::report_failure_age() {
  // The error of the root's time for a failure is less than the delay of its acknowledgement.
  constexpr std::chrono::milliseconds kFailureTimeTolerance{25};
  if (!first_failure_time_ || first_failure_sequence_ == 0 ||
      tree_.reporter.get_acknowledged_sequence(Lane::kEvents) < first_failure_sequence_) {
    return;
  }
  first_failure_sequence_ = 0;
  const Duration age = tree_.mesh.get_scheduler().get_time() - *first_failure_time_;
  if (age <= kFailureTimeTolerance) return;
  wire::FailureAgeT report;
  report.job_id = job_.id;
  report.age_us = age.count();
  if (prepared_time_ && has_failed_before_end_) {
    report.failure_offsets = sync_points_.get_offsets(job_.id, *first_failure_time_);
    report.failure_offsets.emplace_back(0, (*first_failure_time_ - *prepared_time_).count());
  }
  report.term = tree_.mesh.get_view().get_term();
  if (auto failure = unpack_header<wire::RanksFailedT>(reported_events_.front())) {
    report.failure = std::make_unique<wire::RanksFailedT>(std::move(*failure));
  } else if (auto error = unpack_header<wire::AbortJobT>(reported_events_.front())) {
    report.error = std::make_unique<wire::AbortJobT>(std::move(*error));
  }
  last_event_sequence_ = tree_.reporter.send_report(make_frame(report));
}

void EventReporter::repeat_events() {
  for (const Frame& event : std::exchange(reported_events_, {})) report_event(event);
}

void EventReporter::report_pending_abort(const wire::AbortPendingT& abort) {
  pending_abort_time_ = tree_.mesh.get_scheduler().get_time();
  pending_abort_sequence_ = tree_.reporter.send_report(make_frame(abort));
}

void EventReporter::record_abort_time() {
  // The other nodes have not learned of the abort, so only its time orders it with their exits. An
  // exit that has provoked it is noticed within this time.
  constexpr std::chrono::milliseconds kProvocationDelay{50};
  if (tree_.reporter.get_acknowledged_sequence(Lane::kEvents) < pending_abort_sequence_) {
    set_first_failure_time(std::min<TimePoint>(pending_abort_time_ + kProvocationDelay,
                                               tree_.mesh.get_scheduler().get_time()));
  }
}

}  // namespace banyan
