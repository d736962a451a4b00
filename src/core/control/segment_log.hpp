// One process's copy of the replicated log: consecutive segments, whose content only a root reads.
//
// A batch of record updates is one or more segments. Its last segment names the first segment that
// is still needed, so the segments from that one on are a snapshot of all records. A commit of the
// batch frees the earlier ones, whichever nodes lack them.
#pragma once

#include <deque>

#include "core/base/scheduler.hpp"
#include "core/control/log_position.hpp"
#include "wire/control_tree_generated.h"
#include "wire/frame.hpp"

namespace banyan {

struct LogSegment {
  // Copies the payload of `frame`.
  static LogSegment from_wire(const wire::LogSegmentT& header, const Frame& frame, TimePoint time);
  Frame to_frame(TimePoint time) const;
  bool ends_batch() const { return header.first_index != 0; }

  wire::LogSegmentT header;
  Bytes payload;
  TimePoint write_time;  // on this process's clock
};

// Describes a log by its last batch. A greater one is newer.
struct LogSummary {
  LogPosition position;
  uint64_t first_index = 0;  // of the batch's snapshot; 0: the log has no complete snapshot
  // When the batch was written, the voters were live_node_count of the nodes below voter_end.
  uint32_t live_node_count = 0;
  NodeIndex voter_end = 0;

  auto operator<=>(const LogSummary&) const = default;
};

class SegmentLog {
 public:
  // `segment` is part of the current root's log, and either directly follows a part that this log
  // has too, or is the first one that the sender has kept.
  void store_segment(LogSegment segment);
  // Frees the segments that precede the snapshot of the batch that ends at `index`.
  void commit_batch(uint64_t index);

  const LogSegment* find_segment(uint64_t index) const;
  const std::deque<LogSegment>& get_segments() const { return segments_; }
  uint64_t get_first_index() const { return first_index_; }
  uint64_t get_committed_index() const { return committed_index_; }
  LogSummary get_summary() const;

 private:
  std::deque<LogSegment> segments_;
  uint64_t first_index_ = 1;
  uint64_t committed_index_ = 0;
};

}  // namespace banyan
