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
  MessageSender(Connection& connection, PayloadSlotClient& payload_slots,
                const IndexSet& dead_ranks)
      : connection_(connection),
        payload_slots_(payload_slots),
        dead_ranks_(dead_ranks),
        ring_writer_(connection) {}

  void set_window(SendWindow window) { window_ = window; }
  void handle_progress(const wire::rank::SendProgress& progress);
  void handle_await_change(Rank rank, bool is_awaiting);
  void handle_offer_completion() { has_pending_offer_ = false; }
  // Fails the queued messages to dead ranks for which the daemon has no fragment to fail.
  void fail_unsent_messages();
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
  // Makes the blocked calls of send_message return kDisconnected, except those whose message
  // precedes one of start_send. No send may follow.
  void cancel_blocked_sends();

  // Called by the connection. Returns false if the window admits no fragment of a queued message.
  bool queue_next_fragment();
  bool has_queued_messages() const { return queued_message_count_ > 0; }
  // Frees the daemon's counts of destinations without a pending message, if it has many. The
  // connection must have handled every announced Replies frame.
  void reset_idle_destinations();
  void end_burst() { ring_writer_.end_burst(); }

 private:
  struct Message {
    FragmentHeader header;  // of the next fragment
    ByteSpan data;
    bool is_tracked = false;
    bool is_blocking = false;
  };

  struct Destination {
    uint64_t sent_count = 0;
    uint64_t delivered_count = 0;
    uint64_t last_untracked_sequence = 0;
    uint64_t sent_cost = 0;
    uint64_t released_cost = 0;
    // The daemon's counts start from these.
    uint64_t reset_count = 0;
    uint64_t reset_cost = 0;
    bool is_lost = false;
    bool is_awaiting = false;            // blocked in a receive from this rank
    bool has_offer = false;              // since the last fragment
    std::list<Message> queued_messages;  // the last of the sent_count messages

    uint64_t get_written_count() const { return sent_count - queued_messages.size(); }
    bool is_starved() const { return !queued_messages.empty() && sent_cost == released_cost; }
    bool needs_offer() const { return is_starved() && !is_awaiting && !has_offer; }
    bool has_outcome(uint64_t sequence) const { return is_lost || sequence <= delivered_count; }
  };

  void apply_progress(Rank rank, Destination& destination, uint64_t delivered_count,
                      uint64_t released_cost, bool is_lost);
  // Call it when `destination` may have come to need an overdraft or an offer.
  void check_overdraft(Rank rank, const Destination& destination);
  bool queue_overdraft();
  void queue_offer();
  // Queues a fragment of the first queued message. Returns whether no message remains.
  bool advance_queue(Destination& destination, uint32_t max_size);
  bool is_window_open(const Destination& destination) const;
  // Returns the message's sequence number.
  uint64_t add_message(Rank rank, Destination& destination, uint32_t tag, ByteSpan data,
                       bool is_tracked, bool is_blocking);
  // Returns whether the fragment was the last of `message`.
  bool queue_fragment(Destination& destination, Message& message, uint32_t max_size);
  banyan_request_t add_request(Rank rank, const Destination& destination, uint64_t sequence);

  Connection& connection_;
  PayloadSlotClient& payload_slots_;
  const IndexSet& dead_ranks_;
  SendRingWriter ring_writer_;
  SendWindow window_;
  uint64_t unreleased_cost_ = 0;
  std::unordered_map<Rank, Destination> destinations_;
  std::list<Destination*> waiting_destinations_;  // those with queued messages, served round-robin
  std::set<Rank> overdraft_destinations_;         // includes all that need one
  Rank last_overdraft_rank_ = 0;
  std::set<Rank> offer_destinations_;  // includes all that need one
  Rank last_offer_rank_ = 0;
  bool has_pending_offer_ = false;
  size_t queued_message_count_ = 0;
  std::vector<Rank> counted_destinations_;  // those with a message since their last reset
  size_t busy_destination_count_ = 0;       // those of them that the last reset left
  uint32_t awaited_send_count_ = 0;         // this many further sends expect a flush
  std::set<banyan_request_t> requests_;     // whose outcome was not reported yet
  size_t completed_request_count_ = 0;      // of requests_
  IndexSet failed_destinations_;
  bool has_cancelled_sends_ = false;
};

}  // namespace banyan::client
