// The incremental decoder of a stream of frames:
//
//   const auto space = reader.prepare_space();
//   reader.commit_bytes(read(descriptor, space.data(), space.size()));
//   while (const auto frame = reader.take_frame()) handle_frame(*frame);
//   if (reader.has_oversized_frame()) close(descriptor);
//
// Frames are 8-aligned slices of the receive buffer, which is reused once no frame refers to it.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>

#include "wire/frame.hpp"

namespace banyan {

struct ReceiveBuffer {
  std::shared_ptr<uint64_t[]> words;
  size_t capacity_bytes = 0;

  uint8_t* data() const { return reinterpret_cast<uint8_t*>(words.get()); }
};

class FrameReader {
 public:
  explicit FrameReader(size_t max_frame_size = kMaxFrameSize) : max_frame_size_(max_frame_size) {}

  // Returns the space for the next bytes of the stream. Never empty.
  std::span<uint8_t> prepare_space();
  // Appends the first `size` bytes of that space to the stream.
  void commit_bytes(size_t size);
  // Returns nullopt if the next frame is incomplete or oversized.
  std::optional<Frame> take_frame();
  // Whether the next frame exceeds max_frame_size. Nothing is allocated for such a frame.
  bool has_oversized_frame() const { return get_next_frame_size() > max_frame_size_; }
  size_t get_buffered_bytes() const { return end_ - begin_; }

  // Gives up the buffer unless it holds unread bytes, so that an idle reader owns no memory.
  ReceiveBuffer release_buffer();
  // Takes `buffer` if the reader has none and no frame refers to it. Readers on one thread can
  // thereby share a buffer.
  void borrow_buffer(ReceiveBuffer& buffer);

 private:
  static constexpr size_t kMinCapacityBytes = 4096;

  // The size of the prefix, while the prefix is incomplete.
  size_t get_next_frame_size() const;

  size_t max_frame_size_;
  // Grows while reads fill the buffer, and shrinks whenever the reader is idle.
  size_t preferred_capacity_bytes_ = kMinCapacityBytes;
  ReceiveBuffer buffer_;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace banyan
