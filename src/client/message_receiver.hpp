// The receiving half of a rank's messages: reassembly, the backlog, and the library's part of the
// flow control that core/messaging/messenger.hpp describes.
#pragma once

#include <banyan.h>

#include <cstdlib>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <unordered_map>

#include "client/await_delay.hpp"
#include "client/connection.hpp"
#include "core/base/index_set.hpp"
#include "rank_abi/message_types.hpp"

namespace banyan::client {

class MessageReceiver {
 public:
  MessageReceiver(Connection& connection, const IndexSet& dead_ranks)
      : connection_(connection), dead_ranks_(dead_ranks) {}

  void set_fragment_size(uint32_t size);
  void handle_fragments(const wire::rank::Events& events, ByteSpan payload);
  void handle_backlog_change(Rank rank, bool has_message);
  void handle_source_end(Rank rank);
  // Discards those of ended sources. Call it when dead_ranks has grown.
  void discard_partial_messages();
  // Call it after each Events frame.
  void update_flow_control();

  // In these methods `rank` may be BANYAN_ANY_RANK.
  bool has_message(Rank rank) const;
  // A delivered message, of which the daemon has yet to push the last fragment.
  bool has_message_in_daemon(Rank rank) const;
  // A partial message that has grown since the last abandon_receive.
  bool has_incoming_message(Rank rank) const;
  bool has_ended(Rank rank) const;
  // Requires has_message(rank). The caller owns the data, which comes from malloc.
  banyan_message_t take_message(Rank rank);

  // Queues the requests that a receive from `rank` needs before it blocks. Idempotent.
  // is_poll: the receive will not wait for the message.
  void prepare_receive(Rank rank, bool is_poll);
  // Lets `rank`, which may be BANYAN_ANY_RANK, exceed its send window for the next message.
  // Idempotent.
  void set_source_awaited(Rank rank, bool is_awaited);
  // The reference stays valid.
  AwaitDelay& get_await_delay(Rank rank) {
    return rank == BANYAN_ANY_RANK ? any_source_await_delay_ : sources_[rank].await_delay;
  }
  // The receive has timed out.
  void abandon_receive(Rank rank);
  // A receive from any rank returns without a message.
  void end_any_source_wait();

 private:
  struct Message {
    Rank source = 0;
    uint32_t tag = 0;
    uint32_t size = 0;  // bytes received so far
    uint32_t capacity = 0;
    uint32_t cost = 0;
    uint64_t sequence = 0;    // of a complete message: its position in the order of arrival, from 1
    bool is_stalled = false;  // a receive has timed out since its last fragment
    std::unique_ptr<uint8_t, FreeMemory> data;
    std::list<Message>::iterator next_from_source;
  };

  struct Source {
    size_t message_count = 0;
    // Valid while message_count > 0.
    std::list<Message>::iterator oldest_message;
    std::list<Message>::iterator newest_message;
    uint64_t skipped_sequence = 0;  // of the oldest message, at the last timeout of a receive
    AwaitDelay await_delay;         // since its last message
    bool is_watched = false;
    bool is_requested = false;
    bool is_awaited = false;
    bool has_ended = false;
  };

  // Returns false if the message cannot be allocated.
  bool append_fragment(const wire::rank::Fragment& fragment, const uint8_t* data);
  bool grow_message(Message& message, const wire::rank::Fragment& fragment) const;
  void enqueue_message(Message message);
  void discard_partial_message(Rank rank);
  bool is_drained_dead_source(Rank rank) const;
  void watch_source(Rank rank);
  bool allows_read_ahead() const { return backlog_cost_ < kRankReadAheadLimit; }

  Connection& connection_;
  const IndexSet& dead_ranks_;
  std::list<Message> messages_;  // complete, in order of arrival
  std::map<Rank, Message> partial_messages_;
  std::unordered_map<Rank, Source> sources_;
  std::set<Rank> sources_in_daemon_;  // as in has_message_in_daemon
  uint64_t message_count_ = 0;        // complete messages so far
  size_t backlog_cost_ = 0;
  size_t partial_capacity_bytes_ = 0;  // of partial_messages_
  uint32_t fragment_size_ = kMaxFragmentSize;
  uint32_t unreported_cost_ = 0;
  AwaitDelay any_source_await_delay_;
  bool is_paused_ = false;
  bool is_any_source_requested_ = false;
  bool is_any_source_awaited_ = false;
  bool has_dropped_fragment_ = false;
};

}  // namespace banyan::client
