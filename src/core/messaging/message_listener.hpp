#pragma once

#include "rank_abi/message_types.hpp"
#include "wire/bytes.hpp"

namespace banyan {

// The message events of one local rank, to be forwarded to it in order. They may run inside any
// call to the Messenger and must not call it.
class MessageListener {
 public:
  virtual ~MessageListener() = default;
  // `data` is valid during the call.
  virtual void on_fragment(const FragmentHeader& header, ByteSpan data) = 0;
  // Whether the last fragment of a message from `source` waits to be pushed. The values alternate.
  virtual void on_backlog_changed(Rank /*source*/, bool /*has_message*/) {}
  // Follows the last fragment of a watched source that has ended. Its partial message is void.
  virtual void on_source_ended(Rank source) = 0;
  // Whether `destination` allows this rank to use its overdraft. The values alternate.
  virtual void on_await_changed(Rank /*destination*/, bool /*is_awaiting*/) {}
  // The offer has reached the node of its destination, or that rank has ended.
  virtual void on_offer_completed() {}
  virtual void on_send_outcome(const SendOutcome& outcome) = 0;
};

}  // namespace banyan
