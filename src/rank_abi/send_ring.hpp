// A queue of small messages from one rank to its daemon, in shared memory. It saves the system call
// and the wake-up of each send in a burst.
//
// A rank that finds the ring idle after a write sends DrainRing, and the daemon then polls until
// the ring stays empty. Each side keeps its own offset privately and only publishes a copy.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <span>

#include "wire/bytes.hpp"

namespace banyan {

class SendRing {
 public:
  static constexpr size_t kMaxMessageSize = 2048;

  enum class State : uint8_t { kDetached, kIdle, kPolled };

  struct Header {
    alignas(64) std::atomic<uint64_t> write_offset;
    alignas(64) std::atomic<uint64_t> read_offset;
    std::atomic<State> state;
  };

  // Followed by `size` bytes.
  struct Entry {
    uint32_t preceding_fragment_count;  // the Send requests between AttachRing and this entry
    uint32_t destination;
    uint32_t tag;
    uint16_t size;
    uint8_t is_tracked;
    uint8_t is_awaited;
  };

  // The size of the whole mapping, for a rank with this send window.
  static constexpr size_t get_size(uint32_t window_cost) {
    return std::clamp<size_t>(window_cost / 4, 4 << 10, 256 << 10);
  }

  SendRing() = default;
  SendRing(void* address, size_t size) : memory_(static_cast<uint8_t*>(address), size) {}

  std::span<uint8_t> get_memory() const { return memory_; }
  bool is_mapped() const { return !memory_.empty(); }
  Header& get_header() const { return *reinterpret_cast<Header*>(memory_.data()); }
  size_t get_capacity() const { return memory_.size() - sizeof(Header); }

  // In both functions `size` is at most the capacity.
  void write_bytes(uint64_t offset, const void* data, size_t size) const {
    const auto* bytes = static_cast<const uint8_t*>(data);
    const std::span<uint8_t> part = get_contiguous_part(offset, size);
    std::copy_n(bytes, part.size(), part.data());
    std::copy(bytes + part.size(), bytes + size, memory_.data() + sizeof(Header));
  }

  void read_bytes(uint64_t offset, void* data, size_t size) const {
    const std::span<uint8_t> part = get_contiguous_part(offset, size);
    uint8_t* rest = std::copy_n(part.data(), part.size(), static_cast<uint8_t*>(data));
    std::copy_n(memory_.data() + sizeof(Header), size - part.size(), rest);
  }

 private:
  std::span<uint8_t> get_contiguous_part(uint64_t offset, size_t size) const {
    const std::span<uint8_t> rest = memory_.subspan(sizeof(Header) + offset % get_capacity());
    return rest.first(std::min(size, rest.size()));
  }

  std::span<uint8_t> memory_;
};

}  // namespace banyan
