#include "net/frame_queue.hpp"

#include <array>
#include <cstring>

namespace banyan::net {
namespace {

ByteSpan get_padding(const Bytes& bytes) {
  static constexpr std::array<uint8_t, 8> kZeros{};
  return {kZeros.data(), pad_to_word(bytes.size()) - bytes.size()};
}

}  // namespace

void FrameQueue::push_frame(Frame frame) {
  byte_count_ += get_encoded_size(frame);
  entries_.push_back({get_prefix(frame), std::move(frame)});
}

size_t FrameQueue::gather_bytes(std::span<iovec> vectors) const {
  size_t vector_count = 0;
  size_t offset = front_offset_;
  for (const auto& [prefix, frame] : entries_) {
    for (const ByteSpan part : {ByteSpan(reinterpret_cast<const uint8_t*>(&prefix), sizeof prefix),
                                frame.header.get_span(), get_padding(frame.header),
                                frame.payload.get_span(), get_padding(frame.payload)}) {
      if (offset >= part.size()) {
        offset -= part.size();
        continue;
      }
      vectors[vector_count++] = {const_cast<uint8_t*>(part.data()) + offset, part.size() - offset};
      if (vector_count == vectors.size()) return vector_count;
      offset = 0;
    }
  }
  return vector_count;
}

void FrameQueue::consume_bytes(size_t size) {
  byte_count_ -= size;
  front_offset_ += size;
  while (!entries_.empty() && front_offset_ >= get_encoded_size(entries_.front().prefix)) {
    front_offset_ -= get_encoded_size(entries_.front().prefix);
    entries_.pop_front();
  }
}

size_t FrameQueue::take_bytes(std::span<uint8_t> output) {
  size_t total_size = 0;
  std::array<iovec, 32> vectors;
  while (!empty() && total_size < output.size()) {
    const size_t previous_size = total_size;
    for (const iovec& vector : std::span(vectors).first(gather_bytes(vectors))) {
      const size_t size = std::min(vector.iov_len, output.size() - total_size);
      std::memcpy(output.data() + total_size, vector.iov_base, size);
      total_size += size;
    }
    consume_bytes(total_size - previous_size);
  }
  return total_size;
}

}  // namespace banyan::net
