// Random bytes rarely form a frame that a protocol expects in its current state. The protocol
// fuzzers therefore simulate a valid run, and the input selects frames to corrupt in flight.
#pragma once

#include <deque>

#include "core/base/transport.hpp"
#include "fuzz/fuzz_input.hpp"

namespace banyan::test {

class FrameCorrupter {
 public:
  explicit FrameCorrupter(FuzzInput& input)
      : input_(input), intact_frame_count_(input.ConsumeIntegral<uint8_t>()) {}

  Transport& wrap_transport(Transport& transport) {
    return transports_.emplace_back(transport, *this);
  }

 private:
  class CorruptingTransport : public Transport {
   public:
    CorruptingTransport(Transport& transport, FrameCorrupter& corrupter)
        : transport_(transport), corrupter_(corrupter) {}

    void set_handler(LinkHandler* handler) override { transport_.set_handler(handler); }
    LinkId open_link(const Endpoint& endpoint, uint64_t incarnation) override {
      return transport_.open_link(endpoint, incarnation);
    }
    void send_frame(LinkId link, Frame frame) override {
      transport_.send_frame(link, corrupter_.filter_frame(frame));
    }
    void close_link(LinkId link) override { transport_.close_link(link); }
    void abort_link(LinkId link) override { transport_.abort_link(link); }
    bool is_link_stalled(LinkId link) const override { return transport_.is_link_stalled(link); }

   private:
    Transport& transport_;
    FrameCorrupter& corrupter_;
  };

  Frame filter_frame(const Frame& frame) {
    if (input_.remaining_bytes() == 0 || intact_frame_count_-- > 0) return frame;
    Frame corrupted = input_.corrupt_frame(frame);
    intact_frame_count_ = input_.ConsumeIntegral<uint8_t>();
    return corrupted;
  }

  FuzzInput& input_;
  int intact_frame_count_;  // before the next corrupted one
  std::deque<CorruptingTransport> transports_;
};

}  // namespace banyan::test
