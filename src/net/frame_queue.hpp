#pragma once

#include <sys/uio.h>

#include <list>
#include <span>

#include "wire/frame.hpp"

namespace banyan::net {

// The frames that wait to be written to a stream, read as the bytes of their encoding.
class FrameQueue {
 public:
  void push_frame(Frame frame);
  // Points `vectors` at the first queued bytes. Returns the number of vectors that it filled.
  size_t gather_bytes(std::span<iovec> vectors) const;
  void consume_bytes(size_t size);
  // Moves the first queued bytes to `output`. Returns their count.
  size_t take_bytes(std::span<uint8_t> output);
  size_t get_byte_count() const { return byte_count_; }
  bool empty() const { return byte_count_ == 0; }

 private:
  struct Entry {
    FramePrefix prefix;
    Frame frame;
  };

  std::list<Entry> entries_;
  size_t front_offset_ = 0;
  size_t byte_count_ = 0;
};

}  // namespace banyan::net
