#include "client/message_receiver.hpp"

#include <algorithm>

#include "client/message_buffer.hpp"

namespace banyan::client {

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
  update_flow_control();
}

bool MessageReceiver::append_fragment(const wire::rank::Fragment& fragment, const uint8_t* data) {
  Message message{fragment.peer(), fragment.tag()};
  if (fragment.message_size() > kMaxMessageSize) return false;
  if (fragment.offset() == 0) {
    message.capacity = fragment.message_size();
    message.data.reset(static_cast<uint8_t*>(allocate_message_buffer(fragment.message_size())));
  } else if (auto partial = partial_messages_.extract(fragment.peer())) {
    message = std::move(partial.mapped());
  }
  if (!message.data || fragment.size() > message.capacity - message.size) return false;

  const uint32_t cost = get_fragment_cost(fragment.size());
  std::copy_n(data, fragment.size(), message.data.get() + message.size);
  message.size += fragment.size();
  message.cost += cost;
  backlog_cost_ += cost;
  unreported_cost_ += cost;
  if (message.size == fragment.message_size()) {
    enqueue_message(std::move(message));
  } else {
    partial_messages_.emplace(fragment.peer(), std::move(message));
  }
  return true;
}

void MessageReceiver::enqueue_message(Message message) {
  Source& source = sources_[message.source];
  const auto position = messages_.insert(messages_.end(), std::move(message));
  if (source.message_count++ == 0) {
    source.oldest_message = position;
  } else {
    source.newest_message->next_from_source = position;
  }
  source.newest_message = position;
  source.is_requested = false;
}

void MessageReceiver::handle_source_end(Rank rank) {
  sources_[rank].has_ended = true;
  if (const auto partial = partial_messages_.extract(rank)) backlog_cost_ -= partial.mapped().cost;
  update_flow_control();
}

bool MessageReceiver::has_message(Rank rank) const {
  if (rank == BANYAN_ANY_RANK) return !messages_.empty();
  const auto source = sources_.find(rank);
  return source != sources_.end() && source->second.message_count > 0;
}

bool MessageReceiver::has_partial_message(Rank rank) const {
  return rank == BANYAN_ANY_RANK ? !partial_messages_.empty() : partial_messages_.contains(rank);
}

bool MessageReceiver::has_ended(Rank rank) const {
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

void MessageReceiver::prepare_receive(Rank rank) {
  if (rank == BANYAN_ANY_RANK) return;
  if (is_paused_) {
    request_message(rank);
  } else if (!std::exchange(sources_[rank].is_watched, true)) {
    connection_.queue_request(wire::rank::CreateWatchSource(connection_.get_builder(), rank));
  }
}

void MessageReceiver::request_message(Rank rank) {
  Source& source = sources_[rank];
  if (std::exchange(source.is_requested, true)) return;
  source.is_watched = true;
  connection_.queue_request(wire::rank::CreateRequestMessage(connection_.get_builder(), rank,
                                                             backlog_cost_ < kRankReadAheadLimit));
}

void MessageReceiver::update_flow_control() {
  auto& builder = connection_.get_builder();
  const bool should_pause =
      backlog_cost_ >= (is_paused_ ? kRankBacklogLimit / 2 : kRankBacklogLimit);
  if (std::exchange(is_paused_, should_pause) != should_pause) {
    connection_.queue_request(wire::rank::CreatePauseDelivery(builder, is_paused_));
  }
  if (unreported_cost_ >= fragment_size_) {
    connection_.queue_request(
        wire::rank::CreateReportConsumed(builder, std::exchange(unreported_cost_, 0)));
  }
  // A backlog of only partial messages can never be received, so one of them must complete.
  const auto is_requested = [&](const auto& entry) { return sources_[entry.first].is_requested; };
  if (is_paused_ && messages_.empty() && std::ranges::none_of(partial_messages_, is_requested)) {
    request_message(partial_messages_.begin()->first);
  }
}

}  // namespace banyan::client
