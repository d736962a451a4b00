#include "client/message_sender.hpp"

#include <algorithm>

namespace banyan::client {
namespace {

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

}  // namespace

void MessageSender::handle_progress(const wire::rank::SendProgress& progress) {
  const Rank rank = progress.destination();
  Destination& destination = destinations_[rank];
  if (progress.delivered_count() > destination.sent_count) {
    connection_.disconnect();
    return;
  }
  if (destination.is_lost) return;
  destination.is_lost = progress.is_lost();

  const uint64_t released_cost =
      destination.is_lost ? destination.sent_cost
                          : std::max(destination.released_cost, progress.released_cost());
  unreleased_cost_ -= released_cost - std::exchange(destination.released_cost, released_cost);

  const auto first_pending = requests_.upper_bound(make_request(rank, destination.delivered_count));
  destination.delivered_count = std::max(destination.delivered_count, progress.delivered_count());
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
  while (destination.is_sending) monitor_.wait_for_notification();
  destination.is_sending = true;
  const Status status = queue_fragments(
      destination, {rank, tag, static_cast<uint32_t>(data.size())}, data, request != nullptr);
  destination.is_sending = false;
  monitor_.notify_all();
  if (status != Status::kOk) return status;

  const uint64_t sequence = ++destination.sent_count;
  if (request == nullptr) {
    destination.last_untracked_sequence = sequence;
  } else {
    *request = make_request(rank, sequence);
    requests_.insert(*request);
  }
  return connection_.flush_requests();
}

Status MessageSender::queue_fragments(Destination& destination, FragmentHeader header,
                                      ByteSpan data, bool is_tracked) {
  const auto can_proceed = [&] {
    return destination.is_lost ||
           (unreleased_cost_ < window_.total_cost &&
            destination.sent_cost - destination.released_cost < window_.destination_cost);
  };
  while (connection_.wait_until(can_proceed) == Status::kOk) {
    if (destination.is_lost) return Status::kRanksLost;
    const uint32_t size = std::min(header.message_size - header.offset, kMaxFragmentSize);
    const wire::rank::Fragment fragment(header.peer, header.tag, header.message_size, header.offset,
                                        size);
    connection_.queue_request(CreateSend(connection_.get_builder(), &fragment, is_tracked),
                              data.subspan(header.offset, size));
    destination.sent_cost += get_fragment_cost(size);
    unreleased_cost_ += get_fragment_cost(size);
    header.offset += size;
    if (header.offset == header.message_size) return Status::kOk;
    if (connection_.flush_requests() != Status::kOk) break;
  }
  return Status::kDisconnected;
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
