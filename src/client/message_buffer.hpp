// The memory of received messages. The last large buffer that was freed is kept for the next large
// message: malloc would often return it to the kernel, and a page fault costs more than the copy.
#pragma once

#include <malloc.h>

#include <algorithm>
#include <atomic>
#include <cstdlib>

namespace banyan::client {

inline constexpr size_t kMinSpareBufferSize = size_t{128} << 10;
inline constexpr size_t kMaxSpareBufferSize = size_t{5} << 20;

[[gnu::visibility("hidden")]] inline constinit std::atomic<void*> spare_buffer = nullptr;

// Returns nullptr on failure. The result may also be passed to std::free.
inline void* allocate_message_buffer(size_t size) {
  if (size >= kMinSpareBufferSize) {
    void* buffer = spare_buffer.exchange(nullptr);
    const size_t capacity = malloc_usable_size(buffer);
    if (size <= capacity && capacity < 2 * size) return buffer;
    std::free(buffer);
  }
  return std::malloc(std::max<size_t>(size, 1));
}

inline void free_message_buffer(void* buffer) {
  const size_t capacity = malloc_usable_size(buffer);
  const bool is_kept = kMinSpareBufferSize <= capacity && capacity <= kMaxSpareBufferSize;
  std::free(is_kept ? spare_buffer.exchange(buffer) : buffer);
}

}  // namespace banyan::client
