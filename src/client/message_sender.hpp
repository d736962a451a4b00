// The sending half of a rank's messages: fragmentation, the send window and outcomes.
//
// Messages to one destination are numbered from 1, and their outcomes are a run of deliveries
// followed by a run of failures, so two counters per destination give every message's outcome.
#pragma once

#include <banyan.h>

#include <list>
#include <set>
#include <unordered_map>

#include "client/connection.hpp"
#include "client/payload_slot_client.hpp"
#include "client/send_ring_writer.hpp"
#include "core/base/index_set.hpp"
#include "rank_abi/message_types.hpp"

namespace banyan::client {

class MessageSender {
 public:
  MessageSender(Connection& connection, PayloadSlotClient& payload_slots)
      : connection_(connection), payload_slots_(payload_slots), ring_writer_(connection) {}

  void set_window(SendWindow window) { window_ = window; }
  void handle_progress(const wire::rank::SendProgress& progress);
  bool has_unreported_outcome() const {
    return completed_request_count_ > 0 || !failed_destinations_.empty();
  }

  Status send_message(Rank rank, uint32_t tag, ByteSpan data, banyan_request_t* request);
  // `data` is used until the request has an outcome.
  Status start_send(Rank rank, uint32_t tag, ByteSpan data, banyan_request_t& request);
  Status wait_for_request(banyan_request_t request, Deadline deadline);
  // Waits for the outcome of every message that was sent before the call.
  Status wait_for_messages(Deadline deadline);
  // The destinations of failed messages without a request, since the last call.
  IndexSet take_failed_destinations() { return std::exchange(failed_destinations_, {}); }
  bool has_failed_request() const;

  // Called by the connection. Returns false if the window admits no fragment of a queued message.
  bool queue_next_fragment();
  bool has_queued_messages() const { return queued_message_count_ > 0; }
  void end_burst() { ring_writer_.end_burst(); }

 private:
  struct Message {
    FragmentHeader header;  // of the next fragment
    ByteSpan data;
    bool is_tracked = false;
  };

  struct Destination {
    uint64_t sent_count = 0;
    uint64_t delivered_count = 0;
    uint64_t last_untracked_sequence = 0;
    uint64_t sent_cost = 0;
    uint64_t released_cost = 0;
    bool is_lost = false;
    std::list<Message> queued_messages;  // the last of the sent_count messages

    uint64_t get_written_count() const { return sent_count - queued_messages.size(); }
    bool has_outcome(uint64_t sequence) const { return is_lost || sequence <= delivered_count; }
  };

  bool is_window_open(const Destination& destination) const;
  // Returns the message's sequence number.
  uint64_t add_message(Rank rank, Destination& destination, uint32_t tag, ByteSpan data,
                       bool is_tracked);
  // Returns whether the fragment was the last of `message`.
  bool queue_fragment(Destination& destination, Message& message);
  banyan_request_t add_request(Rank rank, const Destination& destination, uint64_t sequence);

  Connection& connection_;
  PayloadSlotClient& payload_slots_;
  SendRingWriter ring_writer_;
  SendWindow window_;
  uint64_t unreleased_cost_ = 0;
  std::unordered_map<Rank, Destination> destinations_;
  std::list<Destination*> waiting_destinations_;  // those with queued messages, served round-robin
  size_t queued_message_count_ = 0;
  uint32_t awaited_send_count_ = 0;      // this many further sends expect a flush
  std::set<banyan_request_t> requests_;  // whose outcome was not reported yet
  size_t completed_request_count_ = 0;   // of requests_
  IndexSet failed_destinations_;
};

}  // namespace banyan::client
