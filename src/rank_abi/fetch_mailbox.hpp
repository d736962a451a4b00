// Shared memory in which a node's ranks request fetches without waking their daemon. Only jobs with
// --fence-data stream have one.
//
//   daemon  sets is_polled during a burst of fetches
//   rank    if it is set, writes owner + 1 into its empty slot and waits on that word as a futex
//   daemon  fetches the owner's records, empties the slot and wakes the rank
//
// The mailbox carries no status. A rank that finds the owner still stale afterwards, for whatever
// reason, sends a Fetch request (rank.fbs). The daemon reads the slots once more after it has
// cleared is_polled, and a rank checks is_polled again after it has written its slot.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <ctime>

namespace banyan {

struct FetchMailbox {
  static constexpr uint32_t kSlotCount = 1024;
  // Bounds a rank's wait if its daemon is lost.
  static constexpr timespec kWaitTimeout{.tv_sec = 1};

  // Called by any thread of a rank. May return before the fetch has completed.
  void request_fetch(uint32_t local_rank, uint32_t owner) {
    std::atomic<uint32_t>& slot = slots[local_rank];
    uint32_t empty_word = 0;
    uint32_t request_word = owner + 1;
    if (is_polled == 0 || !slot.compare_exchange_strong(empty_word, request_word)) return;
    if (is_polled != 0) syscall(SYS_futex, &slot, FUTEX_WAIT, request_word, &kWaitTimeout);
    slot.compare_exchange_strong(request_word, 0);
  }

  // Does nothing if the rank has withdrawn the request.
  void complete_fetch(uint32_t local_rank, uint32_t owner) {
    uint32_t request_word = owner + 1;
    if (slots[local_rank].compare_exchange_strong(request_word, 0)) {
      syscall(SYS_futex, &slots[local_rank], FUTEX_WAKE, INT32_MAX);
    }
  }

  std::atomic<uint32_t> is_polled;
  std::array<std::atomic<uint32_t>, kSlotCount> slots;  // by local rank
};

}  // namespace banyan
