// The receiving half of a rank's messages: reassembly, the backlog, and the library's part of the
// flow control that core/messaging/messenger.hpp describes.
#pragma once

#include <banyan.h>

#include <cstdlib>
#include <list>
#include <map>
#include <memory>
#include <unordered_map>

#include "client/connection.hpp"
#include "rank_abi/message_types.hpp"

namespace banyan::client {

class MessageReceiver {
 public:
  explicit MessageReceiver(Connection& connection) : connection_(connection) {}

  void set_fragment_size(uint32_t size);
  void handle_fragments(const wire::rank::Events& events, ByteSpan payload);
  void handle_source_end(Rank rank);

  // In these methods `rank` may be BANYAN_ANY_RANK.
  bool has_message(Rank rank) const;
  bool has_partial_message(Rank rank) const;
  bool has_ended(Rank rank) const;
  // Requires has_message(rank). The caller owns the data, which comes from malloc.
  banyan_message_t take_message(Rank rank);

  // Queues the requests that a receive from `rank` needs before it blocks. Idempotent.
  void prepare_receive(Rank rank);

 private:
  struct FreeMemory {
    void operator()(void* memory) const { std::free(memory); }
  };

  struct Message {
    Rank source = 0;
    uint32_t tag = 0;
    uint32_t size = 0;  // bytes received so far
    uint32_t capacity = 0;
    uint32_t cost = 0;
    std::unique_ptr<uint8_t, FreeMemory> data;
    std::list<Message>::iterator next_from_source;
  };

  struct Source {
    size_t message_count = 0;
    // Valid while message_count > 0.
    std::list<Message>::iterator oldest_message;
    std::list<Message>::iterator newest_message;
    bool is_watched = false;
    bool is_requested = false;
    bool has_ended = false;
  };

  // Returns false if the message cannot be allocated.
  bool append_fragment(const wire::rank::Fragment& fragment, const uint8_t* data);
  void enqueue_message(Message message);
  void request_message(Rank rank);
  void update_flow_control();

  Connection& connection_;
  std::list<Message> messages_;  // complete, in order of arrival
  std::map<Rank, Message> partial_messages_;
  std::unordered_map<Rank, Source> sources_;
  size_t backlog_cost_ = 0;
  uint32_t fragment_size_ = kMaxFragmentSize;
  uint32_t unreported_cost_ = 0;
  bool is_paused_ = false;
  bool has_dropped_fragment_ = false;
};

}  // namespace banyan::client
