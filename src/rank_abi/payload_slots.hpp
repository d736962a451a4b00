// Memory that one rank shares with its daemon for the payloads of large Send and Events frames. It
// saves the two copies through the socket, which still carries the frames and so orders them.
//
// Each direction has its own slots. The writer marks a free slot as used, fills it and names it in
// a frame; the reader marks it as free. Without a free slot the payload follows the frame as usual.
// Header-only: libbanyan includes it.
#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <span>

#include "os/memory/shared_memory.hpp"
#include "rank_abi/message_types.hpp"

namespace banyan {

class PayloadSlots {
 public:
  enum class Direction : uint8_t { kToDaemon, kToRank };

  static constexpr size_t kSlotSize = kMaxFragmentSize;
  static constexpr size_t kMinPayloadSize = size_t{8} << 10;

  // The size of the file for a rank with this SendWindow::destination_cost; 0 if it gets no slots.
  static constexpr size_t get_size(uint32_t window_cost) {
    const uint32_t slot_count = count_send_slots(window_cost) * 3 / 2;
    return window_cost < 2 * kSlotSize ? 0 : get_slot_offset(slot_count);
  }
  static constexpr size_t get_slot_offset(uint32_t index) {
    return kHeaderSize + index * kSlotSize;
  }

  PayloadSlots() = default;
  // `memory` is empty or has get_size(window_cost) bytes.
  PayloadSlots(os::SharedMapping memory, uint32_t window_cost)
      : memory_(std::move(memory)), send_slot_count_(memory_ ? count_send_slots(window_cost) : 0) {}

  // Whether the daemon has mapped the file.
  bool is_attached() const { return memory_ && get_header().is_attached != 0; }
  void mark_attached() const { get_header().is_attached = 1; }

  uint32_t get_send_slot_count() const { return send_slot_count_; }
  bool has_slot(Direction direction, uint32_t index) const {
    return get_first_index(direction) <= index && index < get_end_index(direction);
  }

  // Returns the lowest free slot, so that a reader that keeps up leaves the other pages untouched.
  std::optional<uint32_t> acquire_slot(Direction direction) const {
    for (uint32_t index = get_first_index(direction); index < get_end_index(direction); ++index) {
      std::atomic<uint8_t>& is_used = get_header().is_slot_used[index];
      if (is_used.load(std::memory_order_acquire) != 0) continue;
      is_used.store(1, std::memory_order_relaxed);
      return index;
    }
    return std::nullopt;
  }

  void release_slot(uint32_t index) const {
    get_header().is_slot_used[index].store(0, std::memory_order_release);
  }

  uint8_t* get_slot_data(uint32_t index) const {
    return static_cast<uint8_t*>(memory_.get()) + get_slot_offset(index);
  }

 private:
  static constexpr size_t kHeaderSize = kSlotSize;  // aligns the slots to any page size
  // For delivered fragments whose frames the next node has not acknowledged yet.
  static constexpr uint32_t kRetainedSlotCount = 4;
  static constexpr uint32_t kMaxSendSlotCount = 64 + kRetainedSlotCount;

  struct Header {
    std::atomic<uint8_t> is_attached;
    alignas(64) std::array<std::atomic<uint8_t>, kMaxSendSlotCount * 3 / 2> is_slot_used;
  };

  static constexpr uint32_t count_send_slots(uint32_t window_cost) {
    const auto count = std::min<uint32_t>((window_cost + kSlotSize - 1) / kSlotSize,
                                          kMaxSendSlotCount - kRetainedSlotCount);
    return count + (window_cost >= kMinZeroCopyWindowCost ? kRetainedSlotCount : 0);
  }

  uint32_t get_first_index(Direction direction) const {
    return direction == Direction::kToDaemon ? 0 : send_slot_count_;
  }
  uint32_t get_end_index(Direction direction) const {
    return direction == Direction::kToDaemon ? send_slot_count_ : send_slot_count_ * 3 / 2;
  }
  Header& get_header() const { return *static_cast<Header*>(memory_.get()); }

  os::SharedMapping memory_;
  uint32_t send_slot_count_ = 0;
};

}  // namespace banyan
