// The fragments that wait for one local rank: FIFO for each source, round-robin between sources.
//
// Consecutive small fragments of a source share one allocation, because an allocation for each
// would take half of a saturated daemon's time. The memory stays within the fragments' cost.
#pragma once

#include <optional>
#include <vector>

#include "core/messaging/fair_queue.hpp"
#include "core/messaging/record.hpp"

namespace banyan::messaging {

class FragmentBacklog {
 public:
  // One fragment, or up to 4 KiB of consecutive ones of one source.
  struct Chunk {
    std::vector<uint8_t> body;  // for a BodyReader
    uint32_t fragment_count = 0;
  };

  bool empty() const { return chunks_.empty(); }
  bool contains(Rank source) const { return chunks_.contains(source); }
  void push_fragment(const MessageRecord& record, ByteSpan data);

  // In these two the backlog must not be empty.
  Rank find_cyclic_source(Rank source) const { return chunks_.find_cyclic_key(source); }
  Chunk pop_next_chunk() { return chunks_.pop_next(); }
  std::optional<Chunk> pop_oldest_chunk(Rank source) { return chunks_.pop_item(source); }
  // Returns a chunk of one fragment.
  std::optional<Chunk> pop_oldest_fragment(Rank source);

 private:
  FairQueue<Rank, Chunk> chunks_;
};

}  // namespace banyan::messaging
