// In a cold launch with an event log, a success is logged only after the launcher has written the
// job's output. A resident tree gets that order from its output receipts.
#pragma once

#include <functional>
#include <map>

#include "core/base/types.hpp"
#include "wire/frame.hpp"
#include "wire/launcher_generated.h"

namespace banyan {

class HeldResults {
 public:
  using FrameHandler = std::function<void(JobId run_id, const Frame&)>;

  explicit HeldResults(FrameHandler forward_frame) : forward_frame_(std::move(forward_frame)) {}

  // For each frame of the JobCoordinator.
  void route_frame(JobId run_id, const Frame& frame);
  // As in wire::OutputWritten.
  void confirm_output(uint64_t frame_count);
  // The request becomes the cause of a result that is held.
  void abort_run(JobId run_id, const wire::AbortJobT& request);

 private:
  struct Entry {
    wire::JobFinishedT result;
    uint64_t output_frame_count;  // that the launcher must have written
  };

  FrameHandler forward_frame_;
  std::map<JobId, Entry> entries_;
  std::map<JobId, uint64_t> output_frame_counts_;  // up to each unfinished run's last frame
  uint64_t sent_frame_count_ = 0;
  uint64_t written_frame_count_ = 0;
};

}  // namespace banyan
