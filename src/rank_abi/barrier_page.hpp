// Memory that the ranks of one job on one node share with their daemon, for repeated barriers. It
// replaces each rank's request and reply on its socket by one futex wait.
//
// A rank enters by writing its next request id to its slot. That stands for a Fence request with no
// call over the set of its last one. It then decrements the countdown, and sends DrainBarrierPage
// if that reaches 0, or after a second. The daemon sets the countdown so that only the first and
// the last rank send it, and shortly after a success only the last. Success is written to the slot;
// a failure is an ordinary Completion.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <atomic>
#include <climits>
#include <ctime>

#include "os/memory/shared_memory.hpp"

namespace banyan {

class BarrierPage {
 public:
  // Ids count up from here, so that a stray write is unlikely to produce the next one.
  static constexpr uint64_t kRequestIdBase = 0x5bd1'e995'9e37'79b9;

  struct alignas(64) Slot {
    std::atomic<uint64_t> entered_request_id;  // by the rank
    std::atomic<uint64_t> succeeded_request_id;
    std::atomic<uint64_t> sent_frame_count;  // Events and Replies, which a waiting rank must read
  };

  static constexpr size_t get_size(uint32_t slot_count) {
    return sizeof(Header) + slot_count * sizeof(Slot);
  }
  static constexpr uint32_t get_wake_mask(uint32_t slot_index) { return 1U << slot_index % 32; }

  BarrierPage() = default;
  BarrierPage(int descriptor, uint32_t slot_count)
      : memory_(os::map_shared_file(descriptor, get_size(slot_count))) {}

  bool is_mapped() const { return memory_ != nullptr; }
  std::atomic<uint32_t>& get_countdown() const { return get_header().countdown; }
  Slot& get_slot(uint32_t index) const { return reinterpret_cast<Slot*>(&get_header() + 1)[index]; }

  // Read it before the slot, and pass it to wait_for_wake.
  uint32_t get_wake_count() const { return get_header().wake_count; }

  // `deadline` is on CLOCK_MONOTONIC. May return early.
  void wait_for_wake(uint32_t wake_count, uint32_t slot_index, timespec deadline) const {
    syscall(SYS_futex, &get_header().wake_count, FUTEX_WAIT_BITSET, wake_count, &deadline, nullptr,
            get_wake_mask(slot_index));
  }

  void wake_ranks(uint32_t wake_mask) const {
    ++get_header().wake_count;
    syscall(SYS_futex, &get_header().wake_count, FUTEX_WAKE_BITSET, INT_MAX, nullptr, nullptr,
            wake_mask);
  }

 private:
  struct alignas(64) Header {
    std::atomic<uint32_t> countdown;
    std::atomic<uint32_t> wake_count;
  };

  Header& get_header() const { return *static_cast<Header*>(memory_.get()); }

  os::SharedMapping memory_;
};

}  // namespace banyan
