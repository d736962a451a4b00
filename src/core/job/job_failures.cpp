#include "core/job/job_failures.hpp"

#include <fmt/format.h>

#include "core/base/invariant.hpp"
#include "core/job/job_protocol.hpp"

namespace banyan {
namespace {

using Kind = wire::FailureKind;

constexpr std::string_view kAbortCausePrefix = "aborted the job with code ";
// How far a cause can follow its min_offset_us: a loss is declared within this time of the node's
// last answer.
constexpr std::chrono::seconds kMaxOffsetError{10};

// Arithmetic on the result cannot overflow.
Duration to_bounded_duration(uint64_t duration_us) {
  return Duration(std::min<uint64_t>(duration_us, Duration::max().count() / 4));
}

// Equal errors of several nodes are one failure.
bool is_same_failure(const wire::FailureT& left, const wire::FailureT& right) {
  return left.kind == right.kind && left.rank == right.rank &&
         (left.kind == Kind::Child || left.text == right.text);
}

std::string describe_loss(const IndexSet& nodes, const JobMap& map,
                          const NodeDescriber& describe_nodes) {
  const IndexSet ranks = map.get_ranks(nodes);
  return fmt::format("{} with rank{} {}", describe_nodes(nodes), ranks.size() == 1 ? "" : "s",
                     ranks.to_short_string());
}

std::string describe_failure(const wire::FailureT& failure, const JobMap& map,
                             const NodeDescriber& describe_nodes) {
  const IndexSet nodes = IndexSet::from_wire(failure.nodes);
  switch (failure.kind) {
    case Kind::Rank:
      return fmt::format("rank {} on {} {}", failure.rank, describe_nodes(nodes), failure.text);
    case Kind::NodeError:
      return fmt::format("{}: {}", describe_nodes(nodes), failure.text);
    case Kind::NodeLoss:
      return fmt::format("lost {}{}", describe_loss(nodes, map, describe_nodes), failure.text);
    default:
      return failure.text;
  }
}

}  // namespace

std::string describe_abort(int exit_code, const std::string& message) {
  return fmt::format("{}{}{}{}", kAbortCausePrefix, exit_code, message.empty() ? "" : ": ",
                     message);
}

void JobFailures::restore_record(const wire::FailureRecordT& record) {
  lost_nodes_ = IndexSet::from_wire(record.lost_nodes);
  if (record.end_trigger) end_trigger_ = *record.end_trigger;
  if (!record.cause) return;
  inherited_cause_ = *record.cause;
  inherited_time_ = record.failure_time;
  if (record.cause->kind == Kind::NodeError) {
    error_nodes_[record.cause->text] = IndexSet::from_wire(record.cause->nodes);
  }
}

wire::FailureRecordT JobFailures::make_record() const {
  wire::FailureRecordT record;
  if (empty()) return record;
  record.cause = std::make_unique<wire::FailureT>(get_cause());
  record.failure_time = get_failure_time();
  record.lost_nodes = lost_nodes_.to_wire();
  if (end_trigger_) record.end_trigger = std::make_unique<wire::FailureT>(*end_trigger_);
  return record;
}

void JobFailures::set_min_offset(wire::FailureT& failure, TimePoint time) const {
  if (!sync_point_time_) return;
  const Duration offset = time - *sync_point_time_;
  failure.sync_point_id = sync_point_id_;
  failure.min_offset_us = (offset - std::chrono::abs(offset) / kClockDriftDivisor).count();
}

bool JobFailures::merge_failure(const wire::FailureT& failure, TimePoint time) {
  first_time_ = std::min(first_time_, time);
  std::optional<TimedFailure>& earliest = failure.kind == Kind::TimeLimit ? time_limit_ : earliest_;
  if (earliest && earliest->time <= time) return false;
  earliest = TimedFailure{failure, time};
  return true;
}

void JobFailures::add_root_failure(wire::FailureT failure, TimePoint time) {
  set_min_offset(failure, time - kMinAgeLead);
  merge_failure(failure, time);
}

bool JobFailures::add_node_failure(NodeIndex origin, const wire::FailureT& failure,
                                   TimePoint report_time, TimePoint now) {
  acknowledging_nodes_.insert(origin);
  if (inherited_cause_ && is_same_failure(failure, *inherited_cause_)) {
    repeat_times_.try_emplace(origin, now);
  }
  const bool is_earliest = merge_failure(failure, report_time);
  if (failure.kind == Kind::Rank && failure.text != kUnknownExitCause &&
      rank_exits_.try_emplace(failure.rank, failure).second) {
    return is_earliest || failure.rank == select_cause().rank;
  }
  if (failure.kind != Kind::NodeError) return is_earliest;
  error_nodes_[failure.text].insert(origin);
  return is_earliest || is_same_failure(failure, select_cause());
}

void JobFailures::add_child_failure(const wire::FailureT& failure, TimePoint time) {
  if (inherited_cause_ && is_same_failure(failure, *inherited_cause_)) inherited_cause_ = failure;
  if (earliest_ && is_same_failure(failure, earliest_->failure)) earliest_->failure = failure;
  merge_failure(failure, time);
}

void JobFailures::add_failure_age(NodeIndex origin, const wire::FailureT& failure,
                                  const wire::FailureAgeT& report, TimePoint report_time) {
  const Duration age = to_bounded_duration(report.age_us);
  const TimePoint time = report_time - age;  // an upper bound
  first_time_ = std::min(first_time_, time);
  merge_failure(failure, time + kMinAgeLead);
  if (!inherited_cause_) return;
  for (const wire::SyncPointOffset& offset : report.failure_offsets) {
    const auto min_offset_us = inherited_cause_->min_offset_us;
    if (!min_offset_us || offset.sync_point_id() != inherited_cause_->sync_point_id) continue;
    const uint64_t difference_us =
        static_cast<uint64_t>(offset.offset_us()) - static_cast<uint64_t>(*min_offset_us);
    if (offset.offset_us() < *min_offset_us) {
      discard_inherited_cause(to_bounded_duration(-difference_us));
      return;
    }
    if (to_bounded_duration(difference_us) < kMaxOffsetError &&
        (!unordered_failure_ || time < unordered_failure_->time)) {
      unordered_failure_ = TimedFailure{failure, time};
    }
  }
  // The node has measured `age` after its repeated report was handled.
  if (const auto repeat = repeat_times_.find(origin);
      repeat != repeat_times_.end() && report.term == term_ && !inherited_lower_bound_ &&
      is_same_failure(failure, *inherited_cause_)) {
    inherited_lower_bound_ = repeat->second - age - age / kClockDriftDivisor;
  }
  if (inherited_lower_bound_ && earliest_ && earliest_->time <= *inherited_lower_bound_) {
    discard_inherited_cause(*inherited_lower_bound_ - earliest_->time + kMinAgeLead);
  }
}

void JobFailures::discard_inherited_cause(Duration lead) {
  inherited_cause_.reset();
  if (!inherited_time_) return;
  inherited_time_ = {inherited_time_->term(), inherited_time_->time_us() - lead.count()};
}

void JobFailures::add_loss(wire::FailureT failure, TimePoint now,
                           std::optional<TimePoint> last_answer_time,
                           std::optional<TimePoint> silence_time) {
  const IndexSet nodes = IndexSet::from_wire(failure.nodes);
  check_invariant((nodes & lost_nodes_).empty(), "a job loses each node once");
  lost_nodes_ |= nodes;
  first_time_ = std::min(first_time_, now);
  if (last_answer_time) set_min_offset(failure, *last_answer_time);
  // A node's own report of a failure acknowledges the first one too.
  const bool has_acknowledged = is_acknowledged_ || acknowledging_nodes_.contains(nodes);
  const TimePoint cutoff_time = std::max(last_answer_time, silence_time).value_or(TimePoint::min());
  losses_.push_back({{std::move(failure), now},
                     has_acknowledged ? TimePoint::max() : cutoff_time,
                     !silence_time});
}

void JobFailures::set_end_trigger(const wire::FailureT& failure) {
  if (!end_trigger_) end_trigger_ = failure;
}

void JobFailures::withdraw_failure(Kind kind) {
  if (kind == Kind::TimeLimit) time_limit_.reset();
  if (earliest_ && earliest_->failure.kind == kind) earliest_.reset();
  if (inherited_cause_ && inherited_cause_->kind == kind) inherited_cause_.reset();
}

const wire::FailureT& JobFailures::select_cause() const {
  if (inherited_cause_) return *inherited_cause_;
  const TimedFailure* first = nullptr;
  for (const TimedFailure* candidate :
       {earliest_ ? &*earliest_ : nullptr, time_limit_ ? &*time_limit_ : nullptr,
        losses_.empty() ? nullptr : &losses_.front().declaration}) {
    if (candidate != nullptr && (first == nullptr || candidate->time < first->time)) {
      first = candidate;
    }
  }
  if (first == nullptr) throw std::logic_error("a job without a failure has no cause");
  if (first->failure.kind != Kind::Rank && first->failure.kind != Kind::Child) {
    return first->failure;
  }
  const auto loss = std::ranges::find_if(
      losses_, [&](const Loss& entry) { return entry.cutoff_time < first->time; });
  return loss == losses_.end() ? first->failure : loss->declaration.failure;
}

const wire::FailureT* JobFailures::find_concurrent_failure() const {
  if (inherited_cause_) return unordered_failure_ ? &unordered_failure_->failure : nullptr;
  if (!earliest_) return nullptr;
  const wire::FailureT* cause = &select_cause();
  if (cause == &earliest_->failure) {
    const bool follows_abort = cause->kind == Kind::Rank && pending_abort_ &&
                               pending_abort_->time < earliest_->time &&
                               !cause->text.starts_with(kAbortCausePrefix);
    return follows_abort ? &pending_abort_->failure : nullptr;
  }
  const bool precedes_declaration = std::ranges::any_of(losses_, [&](const Loss& loss) {
    return cause == &loss.declaration.failure && loss.is_crash &&
           earliest_->time < loss.declaration.time;
  });
  return precedes_declaration ? &earliest_->failure : nullptr;
}

wire::FailureT JobFailures::get_cause() const {
  wire::FailureT cause = select_cause();
  if (const auto entry = error_nodes_.find(cause.text);
      cause.kind == Kind::NodeError && entry != error_nodes_.end()) {
    cause.nodes = entry->second.to_wire();
  }
  if (const auto exit = rank_exits_.find(cause.rank);
      cause.text == kUnknownExitCause && exit != rank_exits_.end()) {
    cause.exit_status = exit->second.exit_status;
    cause.text = exit->second.text;
  }
  return cause;
}

wire::FailureTime JobFailures::get_failure_time() const {
  return inherited_time_.value_or(wire::FailureTime(term_, first_time_.time_since_epoch().count()));
}

std::string JobFailures::format_reason(const JobMap& map,
                                       const NodeDescriber& describe_nodes) const {
  const wire::FailureT cause = get_cause();
  std::string reason = describe_failure(cause, map, describe_nodes);
  const bool is_loss = cause.kind == Kind::NodeLoss;
  const IndexSet other_lost_nodes =
      lost_nodes_ - (is_loss ? IndexSet::from_wire(cause.nodes) : IndexSet());
  if (!other_lost_nodes.empty()) {
    reason += fmt::format(", then {}{}", is_loss ? "" : "lost ",
                          describe_loss(other_lost_nodes, map, describe_nodes));
  }
  const wire::FailureT* concurrent_failure = find_concurrent_failure();
  if (concurrent_failure != nullptr && !is_same_failure(cause, *concurrent_failure)) {
    reason += "; possibly earlier: " + describe_failure(*concurrent_failure, map, describe_nodes);
  }
  if (!cause.ends_job && end_trigger_ && end_trigger_->kind != Kind::NodeLoss &&
      !is_same_failure(cause, *end_trigger_) &&
      (concurrent_failure == nullptr || !is_same_failure(*concurrent_failure, *end_trigger_))) {
    reason += "; the job was then ended: " + describe_failure(*end_trigger_, map, describe_nodes);
  }
  return reason;
}

}  // namespace banyan
