#pragma once

#include "core/base/scheduler.hpp"
#include "core/store/job_store.hpp"

namespace banyan {

// Allocates the memory of blocks that have not arrived, one extent per pass of the event loop.
// Allocation can cost as much CPU time as receiving, so it should fill every wait for the network.
class Preallocator {
 public:
  Preallocator(Scheduler& scheduler, JobStore& store) : store_(store), timer_(scheduler) {}

  // Covers the next byte_count bytes of the store, after `delay`. Replaces the range of an earlier
  // call.
  void start_allocation(size_t byte_count, Duration delay = {}) {
    end_offset_ = store_.expect_bytes(byte_count);
    timer_.cancel();
    if (byte_count >= kSegmentExtentSize) schedule_extent(delay);
  }

 private:
  void schedule_extent(Duration delay) {
    timer_.start(delay, [this] {
      if (store_.preallocate_extent(end_offset_)) schedule_extent(Duration::zero());
    });
  }

  JobStore& store_;
  size_t end_offset_ = 0;
  Timer timer_;
};

}  // namespace banyan
