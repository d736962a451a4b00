#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string_view>
#include <utility>

namespace banyan {

using ByteSpan = std::span<const uint8_t>;

inline ByteSpan as_byte_span(std::string_view text) {
  return {reinterpret_cast<const uint8_t*>(text.data()), text.size()};
}

inline std::string_view as_string_view(ByteSpan bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

// Uninitialized memory. The library of GCC 11 needs a second allocation for the reference count.
inline std::shared_ptr<uint64_t[]> allocate_words(size_t word_count) {
#if __cpp_lib_shared_ptr_arrays >= 201707L
  return std::make_shared_for_overwrite<uint64_t[]>(word_count);
#else
  return std::make_unique_for_overwrite<uint64_t[]>(word_count);
#endif
}

// An immutable, reference-counted slice of a buffer. A slice keeps the whole buffer allocated, so
// copy a small slice of a receive buffer before storing it for an unbounded time.
class Bytes {
 public:
  Bytes() = default;
  Bytes(std::shared_ptr<const void> owner, ByteSpan span) : owner_(std::move(owner)), span_(span) {}

  // Allocates `size` uninitialized bytes, aligned to 8, and calls fill(uint8_t*) to write them.
  template <typename Fill>
  static Bytes create(size_t size, Fill&& fill) {
    auto words = allocate_words(size / sizeof(uint64_t) + 1);
    auto* data = reinterpret_cast<uint8_t*>(words.get());
    fill(data);
    return {std::move(words), {data, size}};
  }

  static Bytes copy_from(ByteSpan source) {
    if (source.empty()) return {};
    return create(source.size(),
                  [&](uint8_t* data) { std::copy_n(source.data(), source.size(), data); });
  }

  // Takes ownership of a contiguous container of bytes or characters.
  template <typename Container>
  static Bytes move_from(Container container) {
    auto owner = std::make_shared<const Container>(std::move(container));
    const ByteSpan span(reinterpret_cast<const uint8_t*>(owner->data()), owner->size());
    return {std::move(owner), span};
  }

  const uint8_t* data() const { return span_.data(); }
  size_t size() const { return span_.size(); }
  bool empty() const { return span_.empty(); }
  ByteSpan get_span() const { return span_; }
  Bytes get_slice(size_t offset, size_t size) const {
    return {owner_, span_.subspan(offset, size)};
  }

 private:
  std::shared_ptr<const void> owner_;
  ByteSpan span_;
};

}  // namespace banyan
