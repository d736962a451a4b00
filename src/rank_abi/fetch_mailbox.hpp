// Shared memory in which a node's ranks request fetches without waking their daemon. Only jobs that
// may stream have one.
//
//   daemon  sets expected_count to the number of ranks that will probably miss soon, and polls
//   rank    writes its request into its empty slot, decrements expected_count and sleeps. It sends
//           a Fetch request (rank.fbs) instead if it is the last of the expected ranks, or the
//           first to miss after all woken ranks have resumed
//   daemon  reads the slots at that request or at its next poll, fetches the owners' records,
//           empties the slots, and wakes up to 32 ranks with one system call
//
// A woken rank that still waits for a CPU is in unresumed_count. Polls read nothing until that is
// 0, so a node's requests stay in one batch however overloaded its machine is.
//
// The mailbox carries no status. A rank that finds the owner still stale afterwards, for whatever
// reason, sends a Fetch request. The daemon reads the slots once more after it has cleared
// expected_count, and a rank decrements that only after it has written its slot.
#pragma once

#include <linux/futex.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cerrno>
#include <cstdint>
#include <ctime>

namespace banyan {

struct FetchMailbox {
  static constexpr uint32_t kSlotCount = 1024;
  static constexpr uint32_t kSlotsPerGroup = 32;  // the bits of a futex's bitset
  // A request is owner + 1 with this bit. Libraries before protocol version 5 omit it, sleep on
  // their slot, and only test whether expected_count is 0.
  static constexpr uint32_t kGroupWaitBit = uint32_t{1} << 31;

  static uint32_t get_owner(uint32_t request_word) { return (request_word & ~kGroupWaitBit) - 1; }
  static uint32_t get_group_mask(uint32_t local_rank) { return 1U << local_rank % kSlotsPerGroup; }

  // Called by any thread of a rank. May return before the fetch has completed.
  void request_fetch(uint32_t local_rank, uint32_t owner) {
    std::atomic<uint32_t>& slot = slots[local_rank];
    uint32_t empty_word = 0;
    uint32_t request_word = (owner + 1) | kGroupWaitBit;
    if (expected_count <= 1) return;
    if (unresumed_count == 0 && awaits_notification.exchange(0) != 0) {
      decrement_above(expected_count, 1);
      return;
    }
    if (!slot.compare_exchange_strong(empty_word, request_word)) return;
    if (decrement_above(expected_count, 1)) wait_for_completion(local_rank, request_word);
    if (!slot.compare_exchange_strong(request_word, 0)) decrement_above(unresumed_count, 0);
  }

  // Returns whether the rank needs wake_group. Does nothing if it has withdrawn the request.
  bool complete_fetch(uint32_t local_rank, uint32_t request_word) {
    std::atomic<uint32_t>& slot = slots[local_rank];
    if ((request_word & kGroupWaitBit) == 0) {
      if (slot.compare_exchange_strong(request_word, 0)) {
        syscall(SYS_futex, &slot, FUTEX_WAKE, INT32_MAX);
      }
      return false;
    }
    ++unresumed_count;
    if (slot.compare_exchange_strong(request_word, 0)) return true;
    decrement_above(unresumed_count, 0);
    return false;
  }

  // `mask` is a union of results of get_group_mask.
  void wake_group(uint32_t group_index, uint32_t mask) {
    ++wake_counts[group_index];
    syscall(SYS_futex, &wake_counts[group_index], FUTEX_WAKE_BITSET, INT32_MAX, nullptr, nullptr,
            mask);
  }

  std::atomic<uint32_t> expected_count;
  std::array<std::atomic<uint32_t>, kSlotCount> slots;  // by local rank
  std::array<std::atomic<uint32_t>, kSlotCount / kSlotsPerGroup> wake_counts;
  // Only hints: the daemon resets them if a rank that it has woken does not resume.
  std::atomic<uint32_t> unresumed_count;
  std::atomic<uint32_t> awaits_notification;  // 0 or 1

 private:
  // Bounds a get if the daemon is lost or the mailbox is corrupt.
  static constexpr time_t kWaitTimeoutS = 1;

  // Returns false, with no effect, if `counter` is at most `minimum`.
  static bool decrement_above(std::atomic<uint32_t>& counter, uint32_t minimum) {
    uint32_t count = counter;
    while (count > minimum && !counter.compare_exchange_weak(count, count - 1)) {
    }
    return count > minimum;
  }

  void wait_for_completion(uint32_t local_rank, uint32_t request_word) {
    std::atomic<uint32_t>& wake_count = wake_counts[local_rank / kSlotsPerGroup];
    timespec deadline{};
    clock_gettime(CLOCK_MONOTONIC, &deadline);
    deadline.tv_sec += kWaitTimeoutS;
    for (uint32_t count = wake_count; slots[local_rank] == request_word; count = wake_count) {
      if (syscall(SYS_futex, &wake_count, FUTEX_WAIT_BITSET, count, &deadline, nullptr,
                  get_group_mask(local_rank)) != 0 &&
          errno != EAGAIN) {
        return;
      }
    }
  }
};

}  // namespace banyan
