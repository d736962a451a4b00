// One node's copy of one job's key-value data.
//
// Local puts are appended to the segment and grouped into immutable blocks, named (node, version)
// with versions from 1. Blocks of other nodes arrive in slices, in any order, by any route and any
// number of times, and stay invisible until they are published.
//
// A fence's verdict depends only on the blocks that its nodes lack. Nothing is ever freed, so what
// else takes memory goes to a bounded headroom beside the limit: second copies of reserved records,
// and the blocks that a failed fence has left. Whatever may need headroom checks for it first.
// Tombstones have a space of their own, and count against the limit only beyond it.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/types.hpp"
#include "core/store/channel_selector.hpp"
#include "core/store/lost_puts.hpp"
#include "core/store/node_map.hpp"
#include "core/store/record_index.hpp"
#include "core/store/segment.hpp"
#include "core/store/store_budget.hpp"
#include "wire/store_generated.h"

namespace banyan {

inline constexpr size_t kMaxSliceSize = size_t{64} << 10;

struct StoredSlice {
  wire::BlockSlice slice;
  size_t segment_offset = 0;
};

// Adjacent records in the segment.
struct RecordRun {
  size_t segment_offset = 0;
  size_t size = 0;
  uint32_t record_count = 0;
};

// A fence that exceeds the limit drops only the first kind. Later fences carry the others again.
enum class PutKind : uint8_t {
  kDroppable,  // its readers check for a tombstone
  kRequired,
  kTombstone,  // only JobStore writes these
};

class JobStore {
 public:
  // Space that counts against the limit, for blocks that have yet to arrive. It must not outlive
  // the store.
  class Reservation {
   public:
    Reservation() = default;
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation() { release_bytes(); }

    void release_bytes();
    bool is_held() const { return store_ != nullptr; }

   private:
    friend JobStore;
    JobStore* store_ = nullptr;
  };

  JobStore(std::shared_ptr<Segment> segment, uint32_t rank_count, NodeIndex self,
           std::shared_ptr<StoreBudget> budget = std::make_shared<StoreBudget>(),
           const IndexSet& job_nodes = {});
  JobStore(const JobStore&) = delete;
  JobStore& operator=(const JobStore&) = delete;
  ~JobStore();

  // The part of a segment that does not count towards the limit.
  static size_t get_fixed_bytes(uint32_t rank_count);
  // What record_count records of `size` bytes in total count against the limit.
  static size_t get_charged_bytes(size_t size, uint32_t record_count);

  const Segment& get_segment() const { return *segment_; }
  ChannelSelector& get_channel_selector() { return channel_selector_; }
  // A reference into the segment, not a copy.
  Bytes get_bytes(size_t segment_offset, size_t size) const;
  // The job's limit, or what the node's other jobs leave of the budget if that is less. It is never
  // below get_reserved_bytes().
  size_t get_limit_bytes() const;
  size_t get_reserved_bytes() const { return reserved_bytes_; }
  size_t get_free_bytes() const { return get_limit_bytes() - reserved_bytes_; }
  // Without a reservation, half of the limit is kept for local puts, gets and later fences.
  bool leaves_half_of_limit(size_t byte_count) const {
    return reserved_bytes_ + 2 * byte_count <= get_free_bytes();
  }
  size_t get_free_headroom_bytes() const;
  size_t get_free_overflow_bytes() const {
    return segment_->get_overflow_bytes() - overflow_bytes_;
  }
  bool can_use_overflow(size_t byte_count) const;
  // What the local blocks that are not abandoned count against another node's limit.
  size_t get_own_bytes() const { return count_stored_bytes(IndexSet({self_, self_ + 1})); }
  // What this node's copies of the blocks of `nodes` count against any node's limit.
  size_t count_stored_bytes(const IndexSet& nodes) const;
  // Makes `reservation` hold the blocks of `ranges` until they arrive, by any transfer. A block
  // counts once, however many reservations hold it. At most one call per reservation. Returns false
  // at the limit.
  bool reserve_blocks(Reservation& reservation, std::vector<wire::BlockRange> ranges);
  // release_reservations runs before a put would be refused, because a put takes precedence over
  // values that no reader has asked for.
  void set_reservation_releaser(std::function<void()> release_reservations) {
    release_reservations_ = std::move(release_reservations);
  }
  // A table without a reservation can fill the overflow of all of the machine's nodes. Until the
  // job ends, the second half of this node's share is granted only if the machine has the memory.
  void mark_share_lent() {
    if (segment_->get_overflow_bytes() > 0 && !std::exchange(has_lent_share_, true)) {
      ++budget_->lender_count;
    }
  }
  // get_own_bytes() per local rank that has put.
  size_t get_mean_rank_bytes() const {
    return get_own_bytes() / std::max(1U, writer_ranks_.size());
  }

  Status put_value(Rank rank, std::string_view key, ByteSpan value,
                   PutKind kind = PutKind::kDroppable);
  // The index of the next local put. Refused puts count too.
  uint32_t get_put_count() const { return put_count_; }
  // Whether a lost put's tombstone has found no space. No fence may succeed without it.
  bool lacks_tombstones() const { return !unwritten_tombstones_.empty(); }
  LostPuts& get_lost_puts() { return lost_puts_; }
  // The local blocks of `slices` have exceeded a store limit. They are not offered to any node
  // again, and their records become lost puts with tombstones.
  void abandon_blocks(std::span<const StoredSlice> slices);
  // The fence that carried the block of `slice` has failed. Moves this node's copy to the headroom
  // until another fence needs it, unless it is published or reserved, or else to the overflow, if
  // it fits.
  void discard_block(const wire::BlockSlice& slice);

  // Whether blocks of byte_count bytes fit, and discard_block could then move them all.
  bool can_discard_bytes(size_t byte_count) const;

  // Closes the block of the latest puts, and returns in order the slices of the local blocks that
  // some node in `nodes` may lack.
  std::vector<StoredSlice> collect_own_slices(const IndexSet& nodes);
  // The blocks of a result of collect_own_slices.
  std::vector<wire::BlockRange> get_block_ranges(std::span<const StoredSlice> own_slices) const;
  // Records that `nodes` hold the local blocks up to `version`.
  void mark_replicated(const IndexSet& nodes, uint64_t version);

  // A hint that about byte_count more bytes will be stored. Returns the offset at which they end.
  size_t expect_bytes(size_t byte_count) {
    segment_->expect_writes(append_offset_, append_offset_ + byte_count);
    return append_offset_ + byte_count;
  }
  // Returns how many of the next byte_count bytes may be allocated on an estimate. The limit is for
  // all stores of the node together, because a segment cannot free what a wrong estimate wastes.
  size_t reserve_speculative_bytes(size_t byte_count);
  bool preallocate_extent(size_t end_offset) { return segment_->preallocate_extent(end_offset); }
  // Stores slices whose bytes are concatenated in `data`, except the parts that it already holds.
  // Returns nullopt if they would pass the limit, leave a gap or are malformed. With
  // may_overflow, unreserved blocks that would leave less than half of the limit use the overflow.
  std::optional<std::vector<StoredSlice>> store_slices(std::span<const wire::BlockSlice> slices,
                                                       ByteSpan data, bool may_overflow = false);
  // Makes the block of `slice` visible to readers, if it is complete.
  void publish_block(const wire::BlockSlice& slice);

  // The records of `rank` in the complete blocks that `slices` make up.
  std::vector<RecordRun> find_rank_records(std::span<const StoredSlice> slices, Rank rank) const;
  // Space for records that arrive ahead of their block. Returns nullopt at the limit.
  std::optional<RecordRun> allocate_records(size_t size, uint32_t record_count);
  // The same in the headroom.
  std::optional<RecordRun> allocate_headroom_records(size_t size, uint32_t record_count);
  // The same in the segment's overflow.
  std::optional<RecordRun> allocate_overflow_records(size_t size, uint32_t record_count);
  void write_bytes(size_t segment_offset, ByteSpan bytes) {
    segment_->write_bytes(segment_offset, bytes);
  }
  // `run` has the records of `rank`.
  void publish_rank_records(Rank rank, const RecordRun& run) {
    index_.expect_single_rank(rank);
    publish_records(run);
  }
  // For a reader that knows only the fenced directory.
  void retire_sparse_directory() { index_.retire_sparse_directory(); }
  // A local reader cannot take RecordCopies, so its gets may fill the store, and then fail.
  void disable_bypass() { can_bypass_ = false; }
  bool can_bypass() const { return can_bypass_; }
  void set_stale(IndexRange ranks, bool is_stale) { index_.set_stale(ranks, is_stale); }

 private:
  struct Block {
    uint64_t version = 0;
    size_t segment_offset = 0;
    uint32_t size = 0;
    uint32_t stored_size = 0;
    uint32_t record_count = 0;
    bool is_published = false;
    bool is_in_headroom = false;
    bool is_in_overflow = false;
    bool has_tombstones = false;
    // Only of a local block.
    bool is_droppable = false;
    bool is_abandoned = false;
    uint64_t begin_bytes = 0;  // as in wire::BlockRange

    size_t count_charged_bytes() const {
      return has_tombstones ? 0 : get_charged_bytes(size, record_count);
    }
    uint64_t get_end_bytes() const { return begin_bytes + count_charged_bytes(); }
  };
  struct BlockLog {
    std::vector<Block> blocks;  // sorted by version
    size_t charged_bytes = 0;
  };

  // Maps the segment for byte_count further bytes. Returns false if it cannot.
  bool map_bytes(size_t byte_count);
  bool reserve_bytes(size_t byte_count);
  void add_headroom_bytes(size_t byte_count);
  // The caller charges the returned bytes instead.
  size_t remove_from_headroom(NodeIndex owner, Block& block);
  RecordRun append_run(size_t size, uint32_t record_count);
  void publish_records(const RecordRun& run);
  Block* find_block(const wire::BlockSlice& slice);
  void release_bytes(size_t byte_count);
  // Moves the blocks of `range` from the headroom to their reservation.
  void restore_blocks(const wire::BlockRange& range);
  // Makes reserved_block_bytes_ match reserved_ranges_. Returns false at the limit.
  bool update_reserved_blocks();
  size_t count_missing_bytes(const wire::BlockRange& range) const;
  bool is_reserved_block(const wire::BlockSlice& slice) const;
  // Returns the segment offset, or nullopt at the limit.
  std::optional<size_t> allocate_own_record(size_t size);
  void write_own_record(size_t offset, const store_layout::Record& record, std::string_view key,
                        ByteSpan value, PutKind kind);
  // replaces_value: some node may hold an earlier value of `key`.
  void add_tombstone(Rank rank, std::string_view key, uint32_t put_index, bool replaces_value);
  // Returns false if there is no space.
  bool write_tombstone(Rank rank, std::string_view tombstone_key, uint32_t put_index);
  std::optional<RecordRun> allocate_tombstones(size_t size, uint32_t record_count);
  void add_to_open_block(size_t record_offset, size_t record_size, PutKind kind);
  uint64_t get_replicated_version(const IndexSet& nodes) const;
  IndexSet select_lacking_nodes(uint64_t version) const;
  // Takes the space from reserved_block_bytes_, as far as that suffices.
  std::optional<RecordRun> allocate_reserved_records(size_t size, uint32_t record_count);
  Block* find_or_allocate_block(const wire::BlockSlice& slice, bool may_overflow);
  // Calls visit(const Record&, size_t segment_offset) up to the first malformed record.
  template <typename Visit>
  void visit_records(const RecordRun& run, Visit visit) const;

  std::shared_ptr<Segment> segment_;
  std::shared_ptr<StoreBudget> budget_;
  ChannelSelector channel_selector_;
  uint32_t rank_count_;
  NodeIndex self_;
  size_t append_offset_;
  RecordIndex index_;
  size_t arena_offset_;
  size_t arena_end_;
  size_t limit_bytes_;
  // What this node's tombstones of new keys may still take of the space of every store.
  size_t free_new_key_bytes_;
  size_t reserved_bytes_ = 0;
  std::map<const Reservation*, std::vector<wire::BlockRange>> reserved_ranges_;  // each is sorted
  size_t reserved_block_bytes_ = 0;  // the part of reserved_bytes_ for their missing blocks
  std::function<void()> release_reservations_;
  size_t speculative_bytes_ = 0;
  size_t headroom_bytes_ = 0;                                              // used
  size_t overflow_bytes_ = 0;                                              // used
  size_t tombstone_bytes_ = 0;                                             // used
  std::map<std::pair<Rank, std::string>, uint32_t> unwritten_tombstones_;  // their put indexes
  uint32_t put_count_ = 0;
  IndexSet writer_ranks_;
  LostPuts lost_puts_;
  bool can_bypass_ = true;
  bool has_lent_share_ = false;
  bool has_open_block_ = false;  // the last local block may still grow
  NodeMap<BlockLog> logs_;
  // All nodes, partitioned by the latest local version that they are known to hold.
  std::map<uint64_t, IndexSet> nodes_by_version_;
};

}  // namespace banyan
