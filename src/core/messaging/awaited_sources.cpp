#include "core/messaging/awaited_sources.hpp"

namespace banyan::messaging {
namespace {

constexpr Duration kOverdraftTimeout = std::chrono::milliseconds(50);
// As long as a receive blocks before it awaits its source.
constexpr Duration kAdmissionInterval = std::chrono::milliseconds(100);
constexpr size_t kMaxAdmittedSourceCount = 8;
// Bounds what a source that ignores the Await records can push to the rank.
constexpr uint32_t kMaxOverdraftPermitCount = 256;

// Returns the first source from next_source on, in cyclic order. `sources` must not be empty.
Rank take_next_source(const IndexSet& sources, Rank& next_source) {
  const Rank source = sources.find_next(next_source).value_or(sources.get_ranges().front().first);
  next_source = source + 1;
  return source;
}

}  // namespace

void AwaitedSources::set_source_awaited(Rank source, bool is_awaited) {
  const bool has_changed =
      is_awaited ? named_sources_.insert(source).second : named_sources_.erase(source) > 0;
  if (has_changed) update_await(source);
}

void AwaitedSources::set_any_source_awaited(bool is_awaited) {
  if (std::exchange(is_any_source_awaited_, is_awaited) == is_awaited) return;
  if (is_awaited) {
    choose_next_source();
  } else {
    set_chosen_sources({});
  }
}

void AwaitedSources::add_offer(Rank source) {
  offering_sources_.insert(source);
  if (is_any_source_awaited_ && !stall_timer_.is_pending()) choose_next_source();
  schedule_admission();
}

void AwaitedSources::add_request(Rank source) {
  if (!offering_sources_.contains(source) && std::ranges::count(admitted_sources_, source) == 0) {
    return;
  }
  requested_sources_.insert(source);
  schedule_admission();
}

void AwaitedSources::resume_sources() {
  if (!suspended_sources_.empty() && get_inbox_state_().can_push) {
    for (const Rank source : std::exchange(suspended_sources_, {})) update_await(source);
  }
  schedule_admission();
}

bool AwaitedSources::take_overdraft_permit() {
  if (overdraft_permit_count_ == 0) return false;
  --overdraft_permit_count_;
  return true;
}

void AwaitedSources::handle_fragment(const MessageRecord& record) {
  const Rank source = record.source();
  if (offering_sources_.contains(source)) offering_sources_.erase(source);
  if (is_last_fragment(record)) {
    set_source_awaited(source, false);
    set_any_source_awaited(false);
  } else if (chosen_sources_.contains(source)) {
    set_chosen_sources(IndexSet::from_indexes({source}));
  }
  const bool is_requested = requested_sources_.contains(source);
  if (is_requested) requested_sources_.erase(source);
  if (!notified_sources_.contains(source) && !suspended_sources_.contains(source)) return;
  const InboxState inbox = get_inbox_state_();
  if (is_last_fragment(record) || (!inbox.accepts_any_source && !is_requested)) {
    std::erase(admitted_sources_, source);
    schedule_admission();
  }
  // A larger fragment shows that the source's window was open.
  if (!inbox.can_push && record.amount() <= get_overdraft_size(context_.fragment_size)) {
    suspended_sources_.insert(source);
  }
  update_await(source);
  if (notified_sources_.contains(source)) add_overdraft_permits(1);
}

void AwaitedSources::end_sources(const IndexSet& sources) {
  if (!(offering_sources_ & sources).empty()) offering_sources_ = offering_sources_ - sources;
}

void AwaitedSources::choose_next_source() {
  const IndexSet candidates = offering_sources_ - chosen_sources_;
  if (candidates.empty()) return;
  const Rank source = take_next_source(candidates, next_chosen_source_);
  set_chosen_sources(chosen_sources_ | IndexSet::from_indexes({source}));
}

void AwaitedSources::set_chosen_sources(const IndexSet& sources) {
  const IndexSet changed_sources = (sources - chosen_sources_) | (chosen_sources_ - sources);
  chosen_sources_ = sources;
  for (const Rank source : changed_sources.to_vector()) update_await(source);
  if (sources.empty()) {
    stall_timer_.cancel();
  } else {
    stall_timer_.start(kOverdraftTimeout, [this] { choose_next_source(); });
  }
}

void AwaitedSources::schedule_admission() {
  if (offering_sources_.empty()) return;
  admission_timer_.start_unless_pending(kAdmissionInterval, [this] { admit_next_source(); });
}

void AwaitedSources::admit_next_source() {
  if (!suspended_sources_.empty()) return;  // until resume_sources
  const InboxState inbox = get_inbox_state_();
  IndexSet candidates =
      inbox.accepts_any_source ? offering_sources_ : offering_sources_ & requested_sources_;
  for (const Rank source : admitted_sources_) {
    if (candidates.contains(source)) candidates.erase(source);
  }
  if (candidates.empty()) return;
  if (admitted_sources_.size() == kMaxAdmittedSourceCount) {
    const Rank oldest_source = admitted_sources_.front();
    admitted_sources_.pop_front();
    update_await(oldest_source);
  }
  const Rank source = take_next_source(candidates, next_admitted_source_);
  admitted_sources_.push_back(source);
  if (!inbox.can_push && !notified_sources_.contains(source)) suspended_sources_.insert(source);
  update_await(source);
  schedule_admission();
}

void AwaitedSources::add_overdraft_permits(uint32_t count) {
  overdraft_permit_count_ = std::min(overdraft_permit_count_ + count, kMaxOverdraftPermitCount);
}

void AwaitedSources::update_await(Rank source) {
  const bool is_needed = named_sources_.contains(source) || chosen_sources_.contains(source) ||
                         std::ranges::count(admitted_sources_, source) != 0;
  if (!is_needed) suspended_sources_.erase(source);
  const bool is_awaited = is_needed && !suspended_sources_.contains(source);
  if (is_awaited ? !notified_sources_.insert(source).second
                 : notified_sources_.erase(source) == 0) {
    return;
  }
  // The source may learn of a delivery just before it learns of the revocation.
  if (is_awaited) add_overdraft_permits(2);
  context_.send_control(context_.job.map.get_node(source), RecordKind::Await, source, rank_,
                        is_awaited ? 1 : 0);
}

}  // namespace banyan::messaging
