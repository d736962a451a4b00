#pragma once

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <memory>

#include "wire/bytes.hpp"

namespace banyan::client {

struct FreeMemory {
  void operator()(void* memory) const { std::free(memory); }
};

// A queue of bytes for a socket. Unlike a std::vector, it reports a failed allocation.
class OutputBuffer {
 public:
  ByteSpan get_bytes() const { return {data_.get() + begin_, end_ - begin_}; }

  // Returns false if `size` further bytes cannot be allocated.
  bool reserve_bytes(size_t size) {
    if (end_ + size <= capacity_) return true;
    const size_t capacity = std::max(end_ + size, 2 * end_);
    uint8_t* const previous_data = data_.release();
    void* const data = std::realloc(previous_data, capacity);
    data_.reset(data == nullptr ? previous_data : static_cast<uint8_t*>(data));
    if (data != nullptr) capacity_ = capacity;
    return data != nullptr;
  }

  // Requires reserve_bytes(size). The caller fills the result.
  uint8_t* append_bytes(size_t size) { return data_.get() + std::exchange(end_, end_ + size); }

  void consume_bytes(size_t size) {
    begin_ += size;
    if (begin_ < end_ - begin_) return;
    std::memmove(data_.get(), data_.get() + begin_, end_ - begin_);
    end_ -= std::exchange(begin_, 0);
    if (end_ == 0 && capacity_ > kRetainedCapacityBytes) *this = {};
  }

 private:
  static constexpr size_t kRetainedCapacityBytes = size_t{1} << 20;

  std::unique_ptr<uint8_t, FreeMemory> data_;
  size_t capacity_ = 0;
  size_t begin_ = 0;
  size_t end_ = 0;
};

}  // namespace banyan::client
