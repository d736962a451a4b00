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
  // Follows the last fragment of a watched source that has ended. Its partial message is void.
  virtual void on_source_ended(Rank source) = 0;
  virtual void on_send_outcome(const SendOutcome& outcome) = 0;
};

}  // namespace banyan
