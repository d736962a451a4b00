#include "wire/frame_reader.hpp"

#include <algorithm>
#include <cstring>

namespace banyan {
namespace {

constexpr size_t kMaxPreferredCapacityBytes = size_t{64} << 10;
// A read ends shortly after a large frame, so that few bytes of the next one have to be moved.
constexpr size_t kLargeFrameBytes = size_t{32} << 10;
constexpr size_t kReadAheadBytes = 512;

bool is_exclusive(const ReceiveBuffer& buffer) {
  // The copy's read-modify-write synchronizes with threads that have released their frames.
  return std::shared_ptr(buffer.words).use_count() == 2;
}

}  // namespace

size_t FrameReader::get_next_frame_size() const {
  FramePrefix prefix{};
  if (get_buffered_bytes() < sizeof prefix) return sizeof prefix;
  std::memcpy(&prefix, buffer_.data() + begin_, sizeof prefix);
  return get_encoded_size(prefix);
}

std::span<uint8_t> FrameReader::prepare_space() {
  const size_t buffered_bytes = get_buffered_bytes();
  const size_t required_bytes =
      std::max(has_oversized_frame() ? 0 : get_next_frame_size(), buffered_bytes + 1);
  const bool is_reusable = is_exclusive(buffer_) && buffer_.capacity_bytes >= required_bytes &&
                           buffer_.capacity_bytes >= preferred_capacity_bytes_;
  if (begin_ + required_bytes > buffer_.capacity_bytes ||
      (is_reusable && buffered_bytes <= kReadAheadBytes)) {
    ReceiveBuffer target = buffer_;
    if (!is_reusable) {
      const size_t capacity_bytes =
          pad_to_word(std::max(preferred_capacity_bytes_,
                               std::max(required_bytes, 2 * buffered_bytes) + kReadAheadBytes));
      target = {allocate_words(capacity_bytes / sizeof(uint64_t)), capacity_bytes};
    }
    if (buffered_bytes > 0) std::memmove(target.data(), buffer_.data() + begin_, buffered_bytes);
    buffer_ = std::move(target);
    begin_ = 0;
    end_ = buffered_bytes;
  }
  const size_t limit =
      required_bytes < kLargeFrameBytes ? SIZE_MAX : begin_ + required_bytes + kReadAheadBytes;
  return {buffer_.data() + end_, std::min(buffer_.capacity_bytes, limit) - end_};
}

void FrameReader::commit_bytes(size_t size) {
  end_ += size;
  if (size > preferred_capacity_bytes_ * 3 / 4) {
    preferred_capacity_bytes_ = std::min(preferred_capacity_bytes_ * 4, kMaxPreferredCapacityBytes);
  }
}

std::optional<Frame> FrameReader::take_frame() {
  const size_t frame_size = get_next_frame_size();
  if (frame_size > std::min(get_buffered_bytes(), max_frame_size_)) return std::nullopt;
  const Bytes encoded(buffer_.words, {buffer_.data() + begin_, frame_size});
  begin_ += frame_size;
  return decode_frame(encoded);
}

ReceiveBuffer FrameReader::release_buffer() {
  if (get_buffered_bytes() > 0) return {};
  begin_ = end_ = 0;
  preferred_capacity_bytes_ = std::max(preferred_capacity_bytes_ / 2, kMinCapacityBytes);
  return std::exchange(buffer_, {});
}

void FrameReader::borrow_buffer(ReceiveBuffer& buffer) {
  if (!buffer_.words && is_exclusive(buffer)) buffer_ = std::exchange(buffer, {});
}

}  // namespace banyan
