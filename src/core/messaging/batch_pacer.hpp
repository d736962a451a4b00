// Decides when a link sends a batch that is not full. Nothing waits until the link is busy.
//
// Every 16th batch requests a reply. If several packets follow before it arrives, the link is busy:
// from then on every batch requests a reply, and packets wait for it, as in Nagle's algorithm.
// Batches thus grow as the network or the peer slows. A round trip without a packet ends that
// state.
#pragma once

#include <cstdint>
#include <utility>

namespace banyan::messaging {

class BatchPacer {
 public:
  struct Flags {
    bool requests_reply = false;
    bool is_reply = false;
  };

  // has_priority is true at one end of a link. When two requests cross, only that end replies.
  explicit BatchPacer(bool has_priority) : has_priority_(has_priority) {}

  bool is_awaiting_reply() const { return is_awaiting_reply_; }
  bool must_reply() const { return must_reply_; }
  // Packets wait, for the peer's reply or for this end's.
  bool is_busy() const { return is_busy_ && (is_awaiting_reply_ || must_reply_); }

  void count_packet() { ++packet_count_; }

  Flags record_sent_batch(bool can_request_reply) {
    Flags flags{.is_reply = std::exchange(must_reply_, false)};
    if (!can_request_reply || is_awaiting_reply_) return flags;
    if (!is_busy_) {
      if (++batch_count_ % kBatchesPerRequest != 0) return flags;
      packet_count_ = 0;
    }
    is_awaiting_reply_ = flags.requests_reply = true;
    return flags;
  }

  void record_received_batch(Flags flags) {
    if (is_awaiting_reply_ && (flags.is_reply || (flags.requests_reply && has_priority_))) {
      is_awaiting_reply_ = false;
      is_busy_ = std::exchange(packet_count_, 0) >= (is_busy_ ? 1 : kBusyPacketCount);
    }
    if (flags.requests_reply && !is_awaiting_reply_) must_reply_ = true;
  }

 private:
  static constexpr uint32_t kBatchesPerRequest = 16;
  static constexpr uint32_t kBusyPacketCount = 4;

  bool has_priority_;
  bool is_busy_ = false;
  bool is_awaiting_reply_ = false;
  bool must_reply_ = false;
  uint32_t batch_count_ = 0;
  uint32_t packet_count_ = 0;
};

}  // namespace banyan::messaging
