// The sending side of one job on one node.
//
// A fragment leaves at once on eager credit if nothing waits for its destination. Otherwise it is
// queued and announced by a Demand, and leaves on a Grant, a Pull or restored eager credit. If
// the receiver has a backlog, restored credit waits for the next Grant. The unused part of a grant
// is refunded at once, so an idle node holds no credit. State exists only for pending fragments.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "core/messaging/fair_queue.hpp"
#include "core/messaging/job_context.hpp"
#include "core/messaging/message_listener.hpp"

namespace banyan::messaging {

class Outbox {
 public:
  Outbox(JobContext& context, SendWindow window) : context_(context), window_(window) {}

  SendWindow get_window() const { return window_; }
  void add_source(Rank source, MessageListener& listener);
  // Drops the queued fragments of `source`.
  void remove_source(Rank source);
  // As Messenger::send_fragment.
  bool send_fragment(Rank source, const FragmentHeader& header, ByteSpan data,
                     FragmentBuffer buffer);
  // As Messenger::offer_message.
  bool offer_message(Rank source, Rank destination);

  void handle_delivered(const MessageRecord& record);
  void handle_grant(NodeIndex origin, const MessageRecord& record);
  // Call it when eager credit for `node` was restored.
  void send_eager_fragments(NodeIndex node);
  void handle_pull(NodeIndex origin, const MessageRecord& record);
  void handle_await(const MessageRecord& record);
  void handle_offer_received(const MessageRecord& record);
  // Fails the pending sends to these ranks.
  void fail_destinations(const IndexSet& destinations);

 private:
  struct PendingSends {
    uint32_t cost = 0;
    // Of the partial message; next_offset is 0 between messages.
    uint32_t message_size = 0;
    uint32_t next_offset = 0;
  };
  struct Source {
    MessageListener* listener = nullptr;
    uint32_t pending_cost = 0;
    uint32_t deferred_cost = 0;  // since needs_prompt_release last returned true
    std::map<Rank, PendingSends> destinations;
    std::optional<Rank> offer_destination;  // of the unanswered Offer
    IndexSet offered_ranks;                 // destinations with an Offer, and no fragment since

    // Does nothing unless `destination` is offer_destination.
    void complete_offer(Rank destination);
    void fail_offered_messages(const IndexSet& ranks);
  };
  struct DestinationQueue {
    FairQueue<Rank, Fragment> fragments;  // by source; never empty
    uint32_t queued_cost = 0;
    uint32_t demanded_cost = 0;  // and not granted yet; never 0 between events
  };
  using QueueEntry = std::map<Rank, DestinationQueue>::iterator;

  bool is_valid_fragment(const FragmentHeader& header, size_t size) const;
  // Whether the window would close if this fragment's Delivered record were deferred.
  bool needs_prompt_release(Source& source, uint32_t size) const;
  bool charge_window(Source& source, const FragmentHeader& header, uint32_t size) const;
  void submit_fragment(const MessageRecord& record, ByteSpan data, FragmentBuffer buffer);
  void transmit_fragment(NodeIndex node, DestinationQueue& queue, const Fragment& fragment,
                         RecordKind kind);
  void spend_eager_credit(NodeIndex node, DestinationQueue& queue);
  void send_demand(NodeIndex node, QueueEntry entry);

  JobContext& context_;
  SendWindow window_;
  std::map<Rank, Source> sources_;
  std::map<Rank, DestinationQueue> queues_;
  std::set<std::pair<Rank, Rank>> empty_pulls_;   // (source, destination) that await a PullReady
  std::set<std::pair<Rank, Rank>> early_awaits_;  // likewise, of sources that were not added yet
};

}  // namespace banyan::messaging
