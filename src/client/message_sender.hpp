// The sending half of a rank's messages: fragmentation, the send window and outcomes.
//
// Messages to one destination are numbered from 1, and their outcomes are a run of deliveries
// followed by a run of failures, so two counters per destination give every message's outcome.
#pragma once

#include <banyan.h>

#include <map>
#include <set>

#include "client/connection.hpp"
#include "core/base/index_set.hpp"
#include "core/messaging/message_types.hpp"

namespace banyan::client {

class MessageSender {
 public:
  MessageSender(Monitor& monitor, Connection& connection)
      : monitor_(monitor), connection_(connection) {}

  void set_window(SendWindow window) { window_ = window; }
  void handle_progress(const wire::rank::SendProgress& progress);
  bool has_unreported_outcome() const {
    return completed_request_count_ > 0 || !failed_destinations_.empty();
  }

  Status send_message(Rank rank, uint32_t tag, ByteSpan data, banyan_request_t* request);
  Status wait_for_request(banyan_request_t request, Deadline deadline);
  // Waits for the outcome of every message that was sent before the call.
  Status wait_for_messages(Deadline deadline);
  // The destinations of failed messages without a request, since the last call.
  IndexSet take_failed_destinations() { return std::exchange(failed_destinations_, {}); }
  bool has_failed_request() const;

 private:
  struct Destination {
    uint64_t sent_count = 0;
    uint64_t delivered_count = 0;
    uint64_t last_untracked_sequence = 0;
    uint64_t sent_cost = 0;
    uint64_t released_cost = 0;
    bool is_lost = false;
    bool is_sending = false;  // a thread is between the fragments of a message

    bool has_outcome(uint64_t sequence) const { return is_lost || sequence <= delivered_count; }
  };

  // Queues every fragment, and flushes all but the last.
  Status queue_fragments(Destination& destination, FragmentHeader header, ByteSpan data,
                         bool is_tracked);

  Monitor& monitor_;
  Connection& connection_;
  SendWindow window_;
  uint64_t unreleased_cost_ = 0;
  std::map<Rank, Destination> destinations_;
  std::set<banyan_request_t> requests_;  // whose outcome was not reported yet
  size_t completed_request_count_ = 0;   // of requests_
  IndexSet failed_destinations_;
};

}  // namespace banyan::client
