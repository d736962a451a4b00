#include "client/message_receiver.hpp"

#include <algorithm>
#include <ranges>

#include "client/message_buffer.hpp"

namespace banyan::client {
namespace {

// The entries of `messages` that a receive from `rank` matches.
template <typename Messages>
auto find_partial_messages(Messages& messages, Rank rank) {
  const auto [first, end] = rank == BANYAN_ANY_RANK ? std::pair(messages.begin(), messages.end())
                                                    : messages.equal_range(rank);
  return std::ranges::subrange(first, end);
}

}  // namespace

void MessageReceiver::set_fragment_size(uint32_t size) {
  fragment_size_ = size;
  update_flow_control();  // fragments may have been read before the Welcome
}

void MessageReceiver::handle_fragments(const wire::rank::Events& events, ByteSpan payload) {
  for (const wire::rank::Fragment* fragment : *events.fragments()) {
    // Accepting any fragment after a dropped one would leave a gap.
    has_dropped_fragment_ = has_dropped_fragment_ || fragment->size() > payload.size() ||
                            !append_fragment(*fragment, payload.data());
    if (has_dropped_fragment_) {
      connection_.disconnect();
      return;
    }
    payload = payload.subspan(fragment->size());
  }
}

bool MessageReceiver::append_fragment(const wire::rank::Fragment& fragment, const uint8_t* data) {
  const uint32_t cost = get_fragment_cost(fragment.size());
  unreported_cost_ += cost;
  // The start of a dead source's last message may follow its delivered ones.
  if (is_drained_dead_source(fragment.peer())) return true;
  Message message{fragment.peer(), fragment.tag()};
  if (auto partial = partial_messages_.extract(fragment.peer())) {
    message = std::move(partial.mapped());
    partial_capacity_bytes_ -= message.capacity;
  }
  if (fragment.message_size() > kMaxMessageSize || fragment.offset() != message.size ||
      uint64_t{message.size} + fragment.size() > fragment.message_size() ||
      !grow_message(message, fragment)) {
    return false;
  }

  std::copy_n(data, fragment.size(), message.data.get() + message.size);
  message.size += fragment.size();
  message.cost += cost;
  message.is_stalled = false;
  backlog_cost_ += cost;
  if (message.size == fragment.message_size()) {
    enqueue_message(std::move(message));
  } else {
    partial_capacity_bytes_ += message.capacity;
    partial_messages_.emplace(fragment.peer(), std::move(message));
  }
  return true;
}

// Flow control counts only the bytes that have arrived. Beyond the backlog limit, a partial message
// therefore takes at most twice those.
bool MessageReceiver::grow_message(Message& message, const wire::rank::Fragment& fragment) const {
  const uint32_t required_size = message.size + fragment.size();
  if (message.data && required_size <= message.capacity) return true;
  message.capacity = partial_capacity_bytes_ + fragment.message_size() <= kRankBacklogLimit
                         ? fragment.message_size()
                         : std::min(2 * required_size, fragment.message_size());
  uint8_t* const previous_data = message.data.release();
  void* const data = previous_data == nullptr ? allocate_message_buffer(message.capacity)
                                              : std::realloc(previous_data, message.capacity);
  message.data.reset(data == nullptr ? previous_data : static_cast<uint8_t*>(data));
  return data != nullptr;
}

void MessageReceiver::enqueue_message(Message message) {
  Source& source = sources_[message.source];
  message.sequence = ++message_count_;
  const auto position = messages_.insert(messages_.end(), std::move(message));
  if (source.message_count++ == 0) {
    source.oldest_message = position;
  } else {
    source.newest_message->next_from_source = position;
  }
  source.newest_message = position;
  source.await_delay = {};
  source.is_requested = is_any_source_requested_ = false;
  if (source.is_awaited) set_source_awaited(position->source, false);
  set_source_awaited(BANYAN_ANY_RANK, false);
}

void MessageReceiver::handle_backlog_change(Rank rank, bool has_message) {
  if (has_message) {
    sources_in_daemon_.insert(rank);
    return;
  }
  sources_in_daemon_.erase(rank);
  if (is_drained_dead_source(rank)) discard_partial_message(rank);
}

void MessageReceiver::handle_source_end(Rank rank) {
  sources_[rank].has_ended = true;
  discard_partial_message(rank);
  update_flow_control();
}

void MessageReceiver::discard_partial_messages() {
  for (auto entry = partial_messages_.begin(); entry != partial_messages_.end();) {
    const Rank rank = (entry++)->first;
    if (is_drained_dead_source(rank)) discard_partial_message(rank);
  }
}

void MessageReceiver::discard_partial_message(Rank rank) {
  if (const auto partial = partial_messages_.extract(rank)) {
    backlog_cost_ -= partial.mapped().cost;
    partial_capacity_bytes_ -= partial.mapped().capacity;
  }
}

bool MessageReceiver::has_message(Rank rank) const {
  if (rank == BANYAN_ANY_RANK) return !messages_.empty();
  const auto source = sources_.find(rank);
  return source != sources_.end() && source->second.message_count > 0;
}

bool MessageReceiver::has_message_in_daemon(Rank rank) const {
  return rank == BANYAN_ANY_RANK ? !sources_in_daemon_.empty() : sources_in_daemon_.contains(rank);
}

bool MessageReceiver::has_incoming_message(Rank rank) const {
  return std::ranges::any_of(find_partial_messages(partial_messages_, rank),
                             [](const auto& entry) { return !entry.second.is_stalled; });
}

// A daemon accepts nothing more from a dead source.
bool MessageReceiver::is_drained_dead_source(Rank rank) const {
  return dead_ranks_.contains(rank) && !sources_in_daemon_.contains(rank);
}

bool MessageReceiver::has_ended(Rank rank) const {
  if (is_drained_dead_source(rank)) return true;
  const auto source = sources_.find(rank);
  return source != sources_.end() && source->second.has_ended;
}

banyan_message_t MessageReceiver::take_message(Rank rank) {
  Source& source = sources_[rank == BANYAN_ANY_RANK ? messages_.front().source : rank];
  const auto position = source.oldest_message;
  if (--source.message_count > 0) source.oldest_message = position->next_from_source;
  const banyan_message_t message{position->source, position->tag, position->data.release(),
                                 position->size};
  backlog_cost_ -= position->cost;
  messages_.erase(position);
  if (is_paused_) {
    update_flow_control();
    connection_.write_requests();
  }
  return message;
}

void MessageReceiver::prepare_receive(Rank rank, bool is_poll) {
  if (rank == BANYAN_ANY_RANK) return;
  if (!is_paused_) {
    watch_source(rank);
    return;
  }
  Source& source = sources_[rank];
  if (source.is_requested) return;
  // Polls of all sources would fetch a part of every message. An application that leaves the oldest
  // message queued between two polls of `rank` may be waiting for just that source.
  const bool is_repeated =
      !messages_.empty() && messages_.front().sequence == source.skipped_sequence;
  if (is_poll && !allows_read_ahead() && !is_repeated) {
    watch_source(rank);
    return;
  }
  source.is_requested = source.is_watched = true;
  connection_.queue_request(
      wire::rank::CreateRequestMessage(connection_.get_builder(), rank, allows_read_ahead()));
}

void MessageReceiver::set_source_awaited(Rank rank, bool is_awaited) {
  static_assert(BANYAN_ANY_RANK == kAnySource);
  bool& was_awaited = rank == BANYAN_ANY_RANK ? is_any_source_awaited_ : sources_[rank].is_awaited;
  if (std::exchange(was_awaited, is_awaited) == is_awaited) return;
  connection_.queue_request(
      wire::rank::CreateAwaitSource(connection_.get_builder(), rank, is_awaited));
}

void MessageReceiver::abandon_receive(Rank rank) {
  for (auto& entry : find_partial_messages(partial_messages_, rank)) entry.second.is_stalled = true;
  if (rank == BANYAN_ANY_RANK) {
    end_any_source_wait();
    return;
  }
  Source& source = sources_[rank];
  if (!messages_.empty()) source.skipped_sequence = messages_.front().sequence;
  if (!source.is_requested && !source.is_awaited) return;
  set_source_awaited(rank, false);
  if (std::exchange(source.is_requested, false)) {
    connection_.queue_request(wire::rank::CreateWithdrawRequest(connection_.get_builder(), rank));
  }
  connection_.write_requests();
  connection_.wake_threads();  // another receive from `rank` repeats the requests
}

void MessageReceiver::end_any_source_wait() {
  if (!is_any_source_awaited_) return;
  set_source_awaited(BANYAN_ANY_RANK, false);
  connection_.write_requests();
  connection_.wake_threads();  // another receive from any rank repeats the request
}

void MessageReceiver::watch_source(Rank rank) {
  if (std::exchange(sources_[rank].is_watched, true)) return;
  connection_.queue_request(wire::rank::CreateWatchSource(connection_.get_builder(), rank));
}

void MessageReceiver::update_flow_control() {
  auto& builder = connection_.get_builder();
  const bool should_pause =
      backlog_cost_ >= (is_paused_ ? kRankBacklogLimit / 2 : kRankBacklogLimit);
  if (std::exchange(is_paused_, should_pause) != should_pause) {
    connection_.queue_request(wire::rank::CreatePauseDelivery(builder, is_paused_));
    // A source may have finalized within a message.
    for (const auto& [rank, message] : partial_messages_) watch_source(rank);
  }
  if (unreported_cost_ >= fragment_size_) {
    connection_.queue_request(
        wire::rank::CreateReportConsumed(builder, std::exchange(unreported_cost_, 0)));
  }
  // A backlog of only partial messages can never be received, so one of them must complete.
  if (is_paused_ && messages_.empty() && !std::exchange(is_any_source_requested_, true)) {
    connection_.queue_request(wire::rank::CreateRequestAnyMessage(builder, allows_read_ahead()));
  }
}

}  // namespace banyan::client
