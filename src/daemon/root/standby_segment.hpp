#pragma once

#include <optional>
#include <tuple>
#include <utility>

#include "core/store/segment.hpp"

namespace banyan {

// Creates a store's segment ahead of time, for a next job of the same size as the last.
class StandbySegment {
 public:
  explicit StandbySegment(SegmentFactory create_segment)
      : create_segment_(std::move(create_segment)) {}

  void prepare_segment() {
    if (!segment_ && arguments_) segment_ = std::apply(create_segment_, *arguments_);
  }

  // A SegmentFactory.
  std::shared_ptr<Segment> take_segment(size_t fixed_bytes, size_t limit_bytes,
                                        uint32_t rank_count) {
    const std::tuple arguments(fixed_bytes, limit_bytes, rank_count);
    if (std::exchange(arguments_, arguments) != arguments) segment_.reset();
    return segment_ ? std::exchange(segment_, nullptr) : std::apply(create_segment_, arguments);
  }

 private:
  SegmentFactory create_segment_;
  std::optional<std::tuple<size_t, size_t, uint32_t>> arguments_;
  std::shared_ptr<Segment> segment_;
};

}  // namespace banyan
