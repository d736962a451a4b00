// One node's copy of one job's key-value data.
//
// Local puts are appended to the segment and grouped into immutable blocks, named (node, version)
// with versions from 1. A store holds a prefix of each node's blocks. Blocks of other nodes arrive
// in slices, by any route and any number of times, and stay invisible until they are published.
#pragma once

#include <map>
#include <optional>
#include <unordered_map>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "core/store/record_index.hpp"
#include "core/store/segment.hpp"
#include "wire/store_generated.h"

namespace banyan {

inline constexpr size_t kMaxSliceSize = size_t{64} << 10;

struct StoredSlice {
  wire::BlockSlice slice;
  size_t segment_offset = 0;
};

class JobStore {
 public:
  JobStore(std::shared_ptr<Segment> segment, uint32_t rank_count, NodeIndex self);
  // The part of a segment that does not count towards the limit.
  static size_t get_fixed_bytes(uint32_t rank_count);

  const Segment& get_segment() const { return *segment_; }
  // A reference into the segment, not a copy.
  Bytes get_bytes(size_t segment_offset, size_t size) const;
  // A record counts against the limit with its size plus RecordIndex::kMaxBytesPerRecord.
  size_t get_limit_bytes() const { return limit_bytes_; }
  // What all local puts count against another node's limit.
  size_t get_own_bytes() const { return own_bytes_; }
  // get_own_bytes() per local rank that has put.
  size_t get_mean_rank_bytes() const { return own_bytes_ / std::max(1U, writer_ranks_.size()); }

  Status put_value(Rank rank, std::string_view key, ByteSpan value);
  // The ranks with a put that was refused because of the limit.
  const IndexSet& get_refused_ranks() const { return refused_ranks_; }

  // Closes the block of the latest puts, and returns in order the slices of the local blocks that
  // some node in `nodes` may lack.
  std::vector<StoredSlice> collect_own_slices(const IndexSet& nodes);
  // Records that `nodes` hold the local blocks up to `version`.
  void mark_replicated(const IndexSet& nodes, uint64_t version);

  // Stores slices whose bytes are concatenated in `data`, except the parts that it already holds.
  // Returns nullopt if they would pass the limit, leave a gap or are malformed.
  std::optional<std::vector<StoredSlice>> store_slices(std::span<const wire::BlockSlice> slices,
                                                       ByteSpan data);
  // Makes the complete blocks of `node` up to `version` visible to readers.
  void publish_blocks(NodeIndex node, uint64_t version);

 private:
  struct Block {
    size_t segment_offset = 0;
    uint32_t size = 0;
    uint32_t stored_size = 0;
    uint32_t record_count = 0;
  };
  struct BlockLog {
    std::vector<Block> blocks;  // indexed by version - 1
    uint64_t published_version = 0;
  };

  bool reserve_bytes(size_t byte_count);
  // Returns the segment offset, or nullopt at the limit.
  std::optional<size_t> allocate_own_record(size_t size);
  void add_to_open_block(size_t record_offset, size_t record_size);
  uint64_t get_replicated_version(const IndexSet& nodes) const;
  Block* find_or_allocate_block(const wire::BlockSlice& slice);
  void index_block(const Block& block);

  std::shared_ptr<Segment> segment_;
  uint32_t rank_count_;
  NodeIndex self_;
  RecordIndex index_;
  size_t append_offset_;
  size_t arena_offset_ = 0;
  size_t arena_end_ = 0;
  size_t limit_bytes_;
  size_t reserved_bytes_ = 0;
  size_t own_bytes_ = 0;
  IndexSet writer_ranks_;
  IndexSet refused_ranks_;
  bool has_open_block_ = false;  // the last local block may still grow
  std::unordered_map<NodeIndex, BlockLog> logs_;
  // All nodes, partitioned by the latest local version that they are known to hold.
  std::map<uint64_t, IndexSet> nodes_by_version_;
};

}  // namespace banyan
