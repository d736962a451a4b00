#include "core/control/segment_log.hpp"

#include <algorithm>
#include <ranges>

namespace banyan {

LogSegment LogSegment::from_wire(const wire::LogSegmentT& header, const Frame& frame,
                                 TimePoint time) {
  return {header, Bytes::copy_from(frame.payload.get_span()), time - Duration(header.age_us)};
}

Frame LogSegment::to_frame(TimePoint time) const {
  wire::LogSegmentT aged_header = header;
  aged_header.age_us = (time - write_time).count();
  return make_frame(aged_header, payload);
}

const LogSegment* SegmentLog::find_segment(uint64_t index) const {
  const bool is_stored = index >= first_index_ && index - first_index_ < segments_.size();
  return is_stored ? &segments_[index - first_index_] : nullptr;
}

void SegmentLog::store_segment(LogSegment segment) {
  const uint64_t index = segment.header.index;
  const uint64_t committed_index = segment.header.committed_index;
  // Two logs with an equal term at one index are equal up to it.
  const LogSegment* stored_segment = find_segment(index);
  if (stored_segment == nullptr || stored_segment->header.term != segment.header.term) {
    const LogSegment* previous_segment = find_segment(index - 1);
    if (previous_segment != nullptr &&
        previous_segment->header.term == segment.header.previous_term) {
      segments_.resize(index - first_index_);
    } else {
      // The sender lacks the predecessor, so that is committed and a snapshot starts after it.
      segments_.clear();
      first_index_ = index;
      committed_index_ = index - 1;
    }
    segments_.push_back(std::move(segment));
  }
  commit_batch(committed_index);
}

void SegmentLog::commit_batch(uint64_t index) {
  if (index <= committed_index_) return;
  committed_index_ = index;
  const uint64_t first_index = find_segment(index)->header.first_index;
  for (; first_index_ < first_index; ++first_index_) segments_.pop_front();
}

LogSummary SegmentLog::get_summary() const {
  const auto segments = std::views::reverse(segments_);
  const auto last = std::ranges::find_if(segments, &LogSegment::ends_batch);
  if (last != segments.end() && last->header.first_index >= first_index_) {
    return {{last->header.term, last->header.index},
            last->header.first_index,
            last->header.live_node_count,
            last->header.voter_end};
  }
  // The committed batch before the snapshot that this log is receiving.
  if (first_index_ > 1) return {{segments_.front().header.previous_term, first_index_ - 1}};
  return {};
}

}  // namespace banyan
