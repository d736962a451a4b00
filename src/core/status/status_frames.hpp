#pragma once

#include <vector>

#include "core/status/status_collector.hpp"
#include "wire/frame.hpp"

namespace banyan {

// Encodes `status` in frames below kMaxFrameSize. The last is the TreeStatus. The jobs that do not
// fit in it precede it in order, as one JobStatus frame each, and belong after its own.
inline std::vector<Frame> make_status_frames(wire::TreeStatusT status) {
  std::vector<Frame> frames;
  size_t size_bytes = 0;
  for (const auto& job : status.jobs) {
    Frame frame = make_frame(*job);
    size_bytes += get_encoded_size(frame);
    if (size_bytes > kMaxFrameSize / 2) frames.push_back(std::move(frame));
  }
  status.jobs.resize(status.jobs.size() - frames.size());
  frames.push_back(make_frame(status));
  return frames;
}

}  // namespace banyan
