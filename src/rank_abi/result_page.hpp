// Memory in which a daemon announces its results to the ranks of one job: one ResultSlot for each
// local rank. Only the daemon can write it.
//
// A result may be behind unread fragments, or still in the daemon because a socket is full. A rank
// that has handled the announced counts has every result that its daemon had when it read the slot.
#pragma once

#include <atomic>
#include <cstdint>

namespace banyan {

// They include the frames that the daemon has yet to write.
struct ResultCounts {
  uint64_t event_update_count = 0;  // as in Events.update_count
  uint64_t reply_frame_count = 0;
};

class alignas(64) ResultSlot {
 public:
  void store_counts(ResultCounts counts) {
    event_update_count_ = counts.event_update_count;
    reply_frame_count_ = counts.reply_frame_count;
  }

  ResultCounts load_counts() const { return {event_update_count_, reply_frame_count_}; }

 private:
  std::atomic<uint64_t> event_update_count_ = 0;
  std::atomic<uint64_t> reply_frame_count_ = 0;
};

}  // namespace banyan
