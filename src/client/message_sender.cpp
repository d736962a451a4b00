#include "client/message_sender.hpp"

#include <algorithm>

namespace banyan::client {
namespace {

constexpr size_t kMaxQueuedMessageCount = 65536;
// A program that has flushed is likely to flush its next sends too.
constexpr uint32_t kAwaitedSendCountAfterFlush = 64;
// The daemon keeps the counts of one idle destination for each such part of the send window.
constexpr size_t kWindowCostPerDestination = 512;
// A request is a destination and a sequence number.
constexpr int kSequenceBitCount = 39;
static_assert(uint64_t{kMaxNodeCount} * kMaxRanksPerNode <= UINT64_MAX >> kSequenceBitCount);

banyan_request_t make_request(Rank rank, uint64_t sequence) {
  return uint64_t{rank} << kSequenceBitCount | sequence;
}

Rank get_destination(banyan_request_t request) { return request >> kSequenceBitCount; }

uint64_t get_sequence(banyan_request_t request) {
  return request & ((uint64_t{1} << kSequenceBitCount) - 1);
}

// Removes the first rank after previous_rank, in cyclic order. `ranks` must not be empty.
Rank take_next_rank(std::set<Rank>& ranks, Rank previous_rank) {
  const auto entry = ranks.upper_bound(previous_rank);
  return ranks.extract(entry == ranks.end() ? ranks.begin() : entry).value();
}

}  // namespace

void MessageSender::handle_progress(const wire::rank::SendProgress& progress) {
  const Rank rank = progress.destination();
  Destination& destination = destinations_[rank];
  const uint64_t delivered_count = destination.reset_count + progress.delivered_count();
  if (delivered_count > destination.get_written_count()) {
    connection_.disconnect();
    return;
  }
  const uint64_t released_cost = destination.reset_cost + progress.released_cost();
  // As in fail_unsent_messages, for progress that the dead set has overtaken.
  const bool is_lost =
      progress.is_lost() || (dead_ranks_.contains(rank) && released_cost == destination.sent_cost);
  apply_progress(rank, destination, delivered_count, released_cost, is_lost);
  check_overdraft(rank, destination);
}

void MessageSender::handle_await_change(Rank rank, bool is_awaiting) {
  Destination& destination = destinations_[rank];
  destination.is_awaiting = is_awaiting;
  check_overdraft(rank, destination);
}

void MessageSender::fail_unsent_messages() {
  for (auto entry = waiting_destinations_.begin(); entry != waiting_destinations_.end();) {
    Destination& destination = **entry++;
    const Rank rank = destination.queued_messages.front().header.peer;
    if (destination.is_starved() && dead_ranks_.contains(rank)) {
      apply_progress(rank, destination, 0, 0, /*is_lost=*/true);
    }
  }
}

void MessageSender::apply_progress(Rank rank, Destination& destination, uint64_t delivered_count,
                                   uint64_t released_cost, bool is_lost) {
  if (destination.is_lost) return;
  destination.is_lost = is_lost;
  if (destination.is_lost && !destination.queued_messages.empty()) {
    queued_message_count_ -= std::exchange(destination.queued_messages, {}).size();
    waiting_destinations_.remove(&destination);
  }

  released_cost =
      is_lost ? destination.sent_cost : std::max(destination.released_cost, released_cost);
  unreleased_cost_ -= released_cost - std::exchange(destination.released_cost, released_cost);

  const auto first_pending = requests_.upper_bound(make_request(rank, destination.delivered_count));
  destination.delivered_count = std::max(destination.delivered_count, delivered_count);
  const uint64_t completed_count =
      destination.is_lost ? destination.sent_count : destination.delivered_count;
  completed_request_count_ +=
      std::distance(first_pending, requests_.upper_bound(make_request(rank, completed_count)));

  if (destination.is_lost && destination.last_untracked_sequence > destination.delivered_count) {
    failed_destinations_.insert(rank);
  }
}

Status MessageSender::send_message(Rank rank, uint32_t tag, ByteSpan data,
                                   banyan_request_t* request) {
  Destination& destination = destinations_[rank];
  if (destination.is_lost) return Status::kRanksLost;
  const uint64_t sequence =
      add_message(rank, destination, tag, data, request != nullptr, /*is_blocking=*/true);
  const auto is_cancelled = [&] { return destination.sent_count < sequence; };
  const Status status = connection_.wait_until(
      [&] { return destination.get_written_count() >= sequence || is_cancelled(); });
  if (status != Status::kOk) return status;
  if (is_cancelled()) return Status::kDisconnected;
  if (destination.is_lost && sequence > destination.delivered_count) return Status::kRanksLost;
  if (request == nullptr) {
    destination.last_untracked_sequence = std::max(destination.last_untracked_sequence, sequence);
  } else {
    *request = add_request(rank, destination, sequence);
  }
  return connection_.flush_requests();
}

Status MessageSender::start_send(Rank rank, uint32_t tag, ByteSpan data,
                                 banyan_request_t& request) {
  Destination& destination = destinations_[rank];
  if (destination.is_lost) return Status::kRanksLost;
  if (queued_message_count_ >= kMaxQueuedMessageCount) return Status::kLimitExceeded;
  request = add_request(
      rank, destination,
      add_message(rank, destination, tag, data, /*is_tracked=*/true, /*is_blocking=*/false));
  return Status::kOk;
}

banyan_request_t MessageSender::add_request(Rank rank, const Destination& destination,
                                            uint64_t sequence) {
  if (destination.has_outcome(sequence)) ++completed_request_count_;
  return *requests_.insert(make_request(rank, sequence)).first;
}

bool MessageSender::is_window_open(const Destination& destination) const {
  return unreleased_cost_ < window_.total_cost &&
         destination.sent_cost - destination.released_cost < window_.destination_cost;
}

uint64_t MessageSender::add_message(Rank rank, Destination& destination, uint32_t tag,
                                    ByteSpan data, bool is_tracked, bool is_blocking) {
  if (destination.sent_count == destination.reset_count) counted_destinations_.push_back(rank);
  const bool is_awaited = is_tracked || awaited_send_count_ > 0;
  if (awaited_send_count_ > 0) --awaited_send_count_;
  Message message{{rank, tag, static_cast<uint32_t>(data.size()), 0, is_awaited},
                  data,
                  is_tracked,
                  is_blocking};
  const bool can_start = destination.queued_messages.empty() && is_window_open(destination);
  if (!can_start || !queue_fragment(destination, message, window_.fragment_size)) {
    if (destination.queued_messages.empty()) waiting_destinations_.push_back(&destination);
    destination.queued_messages.push_back(message);
    ++queued_message_count_;
    check_overdraft(rank, destination);
  }
  ++destination.sent_count;
  connection_.write_requests();
  return destination.sent_count;
}

void MessageSender::cancel_blocked_sends() {
  std::erase_if(waiting_destinations_, [&](Destination* destination) {
    auto& messages = destination->queued_messages;
    for (; !messages.empty() && messages.back().is_blocking; messages.pop_back()) {
      --destination->sent_count;
      --queued_message_count_;
    }
    return messages.empty();
  });
  has_cancelled_sends_ = true;
  connection_.wake_threads();
}

void MessageSender::reset_idle_destinations() {
  const size_t threshold_count =
      std::max(window_.total_cost / kWindowCostPerDestination, 2 * busy_destination_count_);
  // A cancelled message has a cost but no count.
  if (counted_destinations_.size() <= threshold_count || has_cancelled_sends_) return;
  std::erase_if(counted_destinations_, [&](Rank rank) {
    Destination& destination = destinations_[rank];
    if (destination.is_lost) return true;
    if (destination.delivered_count != destination.sent_count) return false;
    destination.reset_count = destination.sent_count;
    destination.reset_cost = destination.sent_cost;
    ring_writer_.count_socket_request();
    connection_.queue_request(wire::rank::CreateResetProgress(connection_.get_builder(), rank));
    return true;
  });
  busy_destination_count_ = counted_destinations_.size();
}

void MessageSender::check_overdraft(Rank rank, const Destination& destination) {
  if (destination.is_awaiting && destination.is_starved()) overdraft_destinations_.insert(rank);
  if (destination.needs_offer()) offer_destinations_.insert(rank);
}

void MessageSender::queue_offer() {
  while (!offer_destinations_.empty() && !has_pending_offer_) {
    last_offer_rank_ = take_next_rank(offer_destinations_, last_offer_rank_);
    Destination& destination = destinations_[last_offer_rank_];
    if (!destination.needs_offer()) continue;
    destination.has_offer = has_pending_offer_ = true;
    ring_writer_.count_socket_request();
    connection_.queue_request(
        wire::rank::CreateOfferMessage(connection_.get_builder(), last_offer_rank_));
  }
}

bool MessageSender::queue_overdraft() {
  while (!overdraft_destinations_.empty() && window_.allows_overdraft(unreleased_cost_)) {
    last_overdraft_rank_ = take_next_rank(overdraft_destinations_, last_overdraft_rank_);
    Destination& destination = destinations_[last_overdraft_rank_];
    if (!destination.is_awaiting || !destination.is_starved()) continue;
    if (advance_queue(destination, window_.get_overdraft_size())) {
      waiting_destinations_.remove(&destination);
    }
    return true;
  }
  return false;
}

bool MessageSender::queue_next_fragment() {
  if (unreleased_cost_ >= window_.total_cost) {
    queue_offer();
    return queue_overdraft();
  }
  auto& waiting = waiting_destinations_;
  for (size_t remaining_count = waiting.size(); remaining_count > 0; --remaining_count) {
    waiting.splice(waiting.end(), waiting, waiting.begin());
    Destination& destination = *waiting.back();
    if (!is_window_open(destination)) continue;
    if (advance_queue(destination, window_.fragment_size)) waiting.pop_back();
    return true;
  }
  return false;
}

bool MessageSender::advance_queue(Destination& destination, uint32_t max_size) {
  if (queue_fragment(destination, destination.queued_messages.front(), max_size)) {
    destination.queued_messages.pop_front();
    --queued_message_count_;
  }
  return destination.queued_messages.empty();
}

bool MessageSender::queue_fragment(Destination& destination, Message& message, uint32_t max_size) {
  FragmentHeader& header = message.header;
  const uint32_t size = std::min(header.message_size - header.offset, max_size);
  const ByteSpan data = message.data.subspan(header.offset, size);
  if (!ring_writer_.offer_fragment(header, data, message.is_tracked, window_)) {
    const wire::rank::Fragment fragment(header.peer, header.tag, header.message_size, header.offset,
                                        size);
    const auto slot = payload_slots_.write_payload(data);
    connection_.queue_request(CreateSend(connection_.get_builder(), &fragment, message.is_tracked,
                                         header.is_awaited, slot ? &*slot : nullptr),
                              slot ? ByteSpan() : data);
  }
  destination.has_offer = false;
  destination.sent_cost += get_fragment_cost(size);
  unreleased_cost_ += get_fragment_cost(size);
  header.offset += size;
  return header.offset == header.message_size;
}

Status MessageSender::wait_for_request(banyan_request_t request, Deadline deadline) {
  if (!requests_.contains(request)) return Status::kInvalidArgument;
  const Destination& destination = destinations_[get_destination(request)];
  const uint64_t sequence = get_sequence(request);
  const Status status =
      connection_.wait_until([&] { return destination.has_outcome(sequence); }, deadline);
  if (status != Status::kOk) return status;
  if (requests_.erase(request) == 0) return Status::kInvalidArgument;  // taken by another thread
  --completed_request_count_;
  return sequence <= destination.delivered_count ? Status::kOk : Status::kRanksLost;
}

Status MessageSender::wait_for_messages(Deadline deadline) {
  awaited_send_count_ = kAwaitedSendCountAfterFlush;
  std::vector<std::pair<const Destination*, uint64_t>> pending;
  for (const auto& [rank, destination] : destinations_) {
    if (destination.has_outcome(destination.sent_count)) continue;
    pending.emplace_back(&destination, destination.sent_count);
  }
  const auto is_done = [&] {
    while (!pending.empty() && pending.back().first->has_outcome(pending.back().second)) {
      pending.pop_back();
    }
    return pending.empty();
  };
  return connection_.wait_until(is_done, deadline);
}

bool MessageSender::has_failed_request() const {
  return std::ranges::any_of(requests_, [&](banyan_request_t request) {
    const Destination& destination = destinations_.find(get_destination(request))->second;
    return destination.is_lost && get_sequence(request) > destination.delivered_count;
  });
}

}  // namespace banyan::client
