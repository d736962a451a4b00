#include "core/messaging/inbox.hpp"

#include "core/messaging/erase_ranks.hpp"
#include "core/messaging/packet_body.hpp"

namespace banyan::messaging {
namespace {

// A chosen source without a fragment for this long is replaced. Each replacement leaves a partial
// message in the rank, hence the longer timeout for a rank that allows no read-ahead.
constexpr Duration kStallTimeout = std::chrono::milliseconds(50);
constexpr Duration kFullBacklogStallTimeout = std::chrono::seconds(1);

// The first entry from `source` on, or else the first entry. `entries` must not be empty.
template <typename Entries>
auto find_cyclic_entry(const Entries& entries, Rank source) {
  const auto entry = entries.lower_bound(source);
  return entry == entries.end() ? entries.begin() : entry;
}

}  // namespace

void Inbox::set_listener(MessageListener* listener) {
  listener_ = listener;
  if (listener == nullptr) return;
  for (const auto& [source, count] : message_counts_) listener->on_backlog_changed(source, true);
  awaited_sources_.resume_sources();
  push_queued_fragments();
}

void Inbox::report_consumed(uint32_t cost) {
  pushed_cost_ -= std::min(pushed_cost_, cost);
  awaited_sources_.resume_sources();  // before the queued fragments fill the window again
  push_queued_fragments();
}

void Inbox::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  if (!is_paused) release_chosen_source();
  awaited_sources_.resume_sources();
  push_queued_fragments();
}

void Inbox::watch_source(Rank source) {
  watched_sources_.insert(source);
  report_end_if_drained(source);
}

void Inbox::request_message(Rank source, bool allows_read_ahead) {
  if (reported_sources_.contains(source)) return;
  allows_read_ahead_ = allows_read_ahead;
  if (requested_sources_.insert(source).second) sources_to_check_.insert(source);
  awaited_sources_.add_request(source);
  push_queued_fragments();
}

// A receive with a timeout of 0 withdraws its request at once, and must still make progress.
void Inbox::withdraw_request(Rank source) {
  if (requested_sources_.erase(source) == 0) return;
  allows_read_ahead_ = false;
  if (source != chosen_source_ && sources_to_check_.erase(source) > 0) await_fragment(source);
}

void Inbox::request_any_message(bool allows_read_ahead) {
  is_any_source_requested_ = true;
  allows_read_ahead_ = allows_read_ahead;
  awaited_sources_.resume_sources();
  push_queued_fragments();
}

void Inbox::set_source_awaited(Rank source, bool is_awaited) {
  awaited_sources_.set_source_awaited(source, is_awaited && !message_counts_.contains(source));
}

void Inbox::set_any_source_awaited(bool is_awaited) {
  awaited_sources_.set_any_source_awaited(is_awaited && message_counts_.empty());
}

void Inbox::handle_offer(NodeIndex origin, Rank source) {
  if (context_.has_ended(source)) return;
  awaited_sources_.add_offer(source);
  context_.send_control(origin, RecordKind::OfferReceived, source, rank_);
}

void Inbox::handle_fragment(NodeIndex origin, const MessageRecord& record, ByteSpan data) {
  const Rank source = record.source();
  const uint32_t cost = get_fragment_cost(data.size());
  if (record.kind() == RecordKind::GrantedFragment) grant_pool_.settle_grant(origin, cost);
  if (context_.has_ended(source)) {
    release_credit(record);
    return;
  }
  if (record.kind() == RecordKind::PulledFragment && listener_ != nullptr) {
    // The fragment has no credit with which to stay in the queue.
    while (const auto earlier = fragments_.pop_oldest_chunk(source)) push_chunk(*earlier);
    push_fragment(record, data);
  } else if (can_push() && !is_paused_) {  // implies that fragments_ is empty
    push_fragment(record, data);
  } else {
    queue_fragment(record, data);
  }
  // Before the Delivered record, so that the next message stays within the send window.
  awaited_sources_.handle_fragment(record);
  const MessageRecord delivered = make_record(RecordKind::Delivered, record.job_id(), source, rank_,
                                              cost, is_last_fragment(record) ? 1 : 0);
  if (record.is_awaited()) {
    context_.streams.send_record(origin, delivered);
  } else {
    context_.streams.defer_record(origin, delivered);
  }
  handle_pull_ready(source);
}

void Inbox::handle_pull_end(Rank source) {
  if (pulled_source_ == source) pulled_source_.reset();
  push_queued_fragments();
}

void Inbox::handle_overdraft_ready(NodeIndex origin, Rank source) {
  if (!awaited_sources_.take_overdraft_permit()) return;
  context_.send_control(origin, RecordKind::Pull, source, rank_);
}

void Inbox::handle_pull_ready(Rank source) {
  if (requested_sources_.contains(source) || source == chosen_source_) {
    sources_to_check_.insert(source);
  }
  push_queued_fragments();
}

void Inbox::end_sources(const IndexSet& sources) {
  awaited_sources_.end_sources(sources);
  if (pulled_source_ && sources.contains(*pulled_source_)) pulled_source_.reset();
  erase_ranks(sources_to_pull_, sources);
  for (const Rank source : (watched_sources_ & sources).to_vector()) report_end_if_drained(source);
  push_queued_fragments();
}

void Inbox::discard_fragments() {
  while (!fragments_.empty()) {
    const FragmentBacklog::Chunk chunk = fragments_.pop_next_chunk();
    BodyReader reader(chunk.body);
    while (const auto entry = reader.read_entry()) {
      if (entry->record.kind() == RecordKind::EagerFragment) release_credit(entry->record);
    }
  }
}

void Inbox::queue_fragment(const MessageRecord& record, ByteSpan data) {
  fragments_.push_fragment(record, data);
  if (record.source() == chosen_source_) stall_timer_.cancel();
  if (is_last_fragment(record) && ++message_counts_[record.source()] == 1 && listener_ != nullptr) {
    listener_->on_backlog_changed(record.source(), true);
  }
}

void Inbox::push_fragment(const MessageRecord& record, ByteSpan data) {
  pushed_cost_ += get_fragment_cost(data.size());
  listener_->on_fragment({record.source(), record.tag(), record.message_size(), record.offset()},
                         data);
  release_credit(record);
  if (record.source() == chosen_source_) stall_timer_.cancel();
  if (!is_last_fragment(record)) {
    partial_sources_.insert(record.source());
    return;
  }
  is_any_source_requested_ = false;
  cancel_request(record.source());
}

void Inbox::push_chunk(const FragmentBacklog::Chunk& chunk) {
  BodyReader reader(chunk.body);
  Rank source = 0;
  uint32_t message_count = 0;
  while (const auto entry = reader.read_entry()) {
    source = entry->record.source();
    push_fragment(entry->record, entry->data);
    if (is_last_fragment(entry->record)) ++message_count;
  }
  if (message_count > 0) {
    next_delivered_source_ = source + 1;
    message_counts_[source] -= message_count;
    if (message_counts_[source] == 0) {
      message_counts_.erase(source);
      listener_->on_backlog_changed(source, false);
    }
  }
  report_end_if_drained(source);
}

void Inbox::release_credit(const MessageRecord& record) {
  const uint32_t cost = get_fragment_cost(record.amount());
  if (record.kind() == RecordKind::EagerFragment) {
    context_.eager_credit.release_credit(context_.job.map.get_node(record.source()), cost,
                                         !fragments_.empty());
  } else if (record.kind() == RecordKind::GrantedFragment) {
    grant_pool_.release_credit(cost);
  }
}

void Inbox::report_end_if_drained(Rank source) {
  if (!context_.has_ended(source) || listener_ == nullptr || fragments_.contains(source) ||
      !watched_sources_.contains(source) || reported_sources_.contains(source)) {
    return;
  }
  reported_sources_.insert(source);
  cancel_request(source);
  listener_->on_source_ended(source);
}

void Inbox::cancel_request(Rank source) {
  if (source == chosen_source_) release_chosen_source();
  partial_sources_.erase(source);
  requested_sources_.erase(source);
  sources_to_check_.erase(source);
  sources_to_pull_.erase(source);
}

void Inbox::push_queued_fragments() {
  if (is_paused_) {
    serve_requests();
    return;
  }
  while (can_push() && !fragments_.empty()) push_chunk(fragments_.pop_next_chunk());
}

void Inbox::serve_requests() {
  while (can_push()) {
    choose_source();
    if (sources_to_check_.empty()) break;
    const Rank source = *find_cyclic_entry(sources_to_check_, next_checked_source_);
    next_checked_source_ = source + 1;
    if (const auto chunk = fragments_.pop_oldest_fragment(source)) {
      push_chunk(*chunk);
    } else {
      sources_to_check_.erase(source);
      await_fragment(source);
    }
  }
  send_pull();
  push_delivered_message();
}

void Inbox::choose_source() {
  if (!is_any_source_requested_ || chosen_source_) return;
  if (fragments_.empty() && partial_sources_.empty()) return;
  // The farthest candidate; the unsigned differences wrap.
  Rank source = next_chosen_source_ - 1;
  const auto add_candidate = [&](Rank candidate) {
    if (candidate - next_chosen_source_ < source - next_chosen_source_) source = candidate;
  };
  if (!fragments_.empty()) add_candidate(fragments_.find_cyclic_source(next_chosen_source_));
  if (!partial_sources_.empty()) {
    add_candidate(*find_cyclic_entry(partial_sources_, next_chosen_source_));
  }
  chosen_source_ = source;
  next_chosen_source_ = source + 1;
  sources_to_check_.insert(source);
}

void Inbox::release_chosen_source() {
  chosen_source_.reset();
  stall_timer_.cancel();
}

void Inbox::await_fragment(Rank source) {
  if (context_.has_ended(source)) {
    partial_sources_.erase(source);
    if (source == chosen_source_) release_chosen_source();
    return;
  }
  sources_to_pull_.insert(source);
  if (source != chosen_source_) return;
  stall_timer_.start_unless_pending(allows_read_ahead_ ? kStallTimeout : kFullBacklogStallTimeout,
                                    [this, source] {
                                      partial_sources_.erase(source);
                                      release_chosen_source();
                                      push_queued_fragments();
                                    });
}

void Inbox::send_pull() {
  if (!can_push() || pulled_source_ || sources_to_pull_.empty()) return;
  const Rank source =
      sources_to_pull_.extract(find_cyclic_entry(sources_to_pull_, next_pulled_source_)).value();
  const NodeIndex node = context_.job.map.get_node(source);
  pulled_source_ = source;
  next_pulled_source_ = source + 1;
  // A rank that receives in rank order needs this node and its successors next.
  if (requested_sources_.contains(source)) grant_pool_.set_next_node(node);
  context_.send_control(node, RecordKind::Pull, source, rank_, allows_read_ahead_ ? window_ : 0);
}

void Inbox::push_delivered_message() {
  while (is_any_source_requested_ && can_push() && !message_counts_.empty()) {
    const Rank source = find_cyclic_entry(message_counts_, next_delivered_source_)->first;
    if (const auto chunk = fragments_.pop_oldest_fragment(source)) push_chunk(*chunk);
  }
}

}  // namespace banyan::messaging
