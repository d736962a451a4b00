#include "core/store/job_store.hpp"

#include <cstring>
#include <set>

#include "core/base/compression.hpp"
#include "rank_abi/tombstones.hpp"

namespace banyan {
namespace {

using store_layout::Directory;
using store_layout::Record;

// A block that has reached this size takes no further record.
constexpr size_t kFullBlockSize = size_t{64} << 20;
// Small local records are allocated from an arena, so that they stay adjacent and form one block
// while other nodes' blocks arrive.
constexpr size_t kArenaSize = size_t{256} << 10;
constexpr size_t kMaxArenaRecordSize = size_t{16} << 10;
// Sees only the fenced directory.
constexpr Rank kNoReader = UINT32_MAX;
constexpr size_t kPrefetchRecordCount = 8;
constexpr size_t kMaxSpeculativeBytes = size_t{64} << 20;

// Other nodes' blocks start at an extent in which no small page has been allocated.
size_t get_first_arena_end(uint32_t rank_count) {
  const size_t min_end = store_layout::get_records_offset(rank_count) + kArenaSize;
  return (min_end + kSegmentExtentSize - 1) / kSegmentExtentSize * kSegmentExtentSize;
}

std::pair<NodeIndex, uint64_t> get_first_block(const wire::BlockRange& range) {
  return {range.node(), range.first_version()};
}

// The result is sorted and has no overlap.
std::vector<wire::BlockRange> merge_ranges(std::vector<wire::BlockRange> ranges) {
  const auto is_less = [](const wire::BlockRange& left, const wire::BlockRange& right) {
    return get_first_block(left) < get_first_block(right);
  };
  if (!std::ranges::is_sorted(ranges, is_less)) std::ranges::sort(ranges, is_less);
  std::vector<wire::BlockRange> merged_ranges;
  merged_ranges.reserve(ranges.size());
  for (const wire::BlockRange& range : ranges) {
    if (merged_ranges.empty() || merged_ranges.back().node() != range.node() ||
        merged_ranges.back().last_version() < range.first_version()) {
      merged_ranges.push_back(range);
    } else if (wire::BlockRange& last = merged_ranges.back();
               last.last_version() < range.last_version()) {
      last = {last.begin_bytes(), range.end_bytes(), range.node(), last.first_version(),
              range.last_version()};
    }
  }
  return merged_ranges;
}

}  // namespace

JobStore::JobStore(std::shared_ptr<Segment> segment, uint32_t rank_count, NodeIndex self,
                   std::shared_ptr<StoreBudget> budget, const IndexSet& job_nodes)
    : segment_(std::move(segment)),
      budget_(std::move(budget)),
      channel_selector_(job_nodes),
      rank_count_(rank_count),
      self_(self),
      append_offset_(get_first_arena_end(rank_count)),
      index_(rank_count, append_offset_),
      arena_offset_(store_layout::get_records_offset(rank_count)),
      arena_end_(append_offset_),
      limit_bytes_(segment_->get_capacity() - segment_->get_headroom_bytes() -
                   segment_->get_tombstone_bytes() - segment_->get_overflow_bytes() -
                   get_fixed_bytes(rank_count)),
      free_new_key_bytes_(segment_->get_tombstone_bytes() / 2 / std::max(1U, job_nodes.size())),
      nodes_by_version_{{0, IndexSet({0, kRootNode})}} {
  index_.set_mapping(segment_->get_memory().data());
  reinterpret_cast<store_layout::SegmentHeader*>(segment_->get_memory().data())->rank_count =
      rank_count;
}

JobStore::~JobStore() {
  budget_->reserved_bytes -= reserved_bytes_;
  budget_->speculative_bytes -= speculative_bytes_;
  budget_->headroom_bytes -= headroom_bytes_;
  if (has_lent_share_) --budget_->lender_count;
}

size_t JobStore::get_fixed_bytes(uint32_t rank_count) {
  return get_first_arena_end(rank_count) + kArenaSize;
}

size_t JobStore::get_charged_bytes(size_t size, uint32_t record_count) {
  return store_layout::align_to_word(size) + record_count * RecordIndex::kMaxBytesPerRecord;
}

Bytes JobStore::get_bytes(size_t segment_offset, size_t size) const {
  return {segment_, segment_->get_memory().subspan(segment_offset, size)};
}

size_t JobStore::get_limit_bytes() const {
  const size_t node_limit_bytes =
      std::max({budget_->limit_bytes, limit_bytes_, budget_->reserved_bytes});
  return std::min(limit_bytes_, node_limit_bytes - (budget_->reserved_bytes - reserved_bytes_));
}

size_t JobStore::get_free_headroom_bytes() const {
  return std::min(segment_->get_headroom_bytes() - headroom_bytes_,
                  get_max_headroom_bytes(SIZE_MAX, budget_->limit_bytes) - budget_->headroom_bytes);
}

void JobStore::add_headroom_bytes(size_t byte_count) {
  headroom_bytes_ += byte_count;
  budget_->headroom_bytes += byte_count;
}

size_t JobStore::remove_from_headroom(NodeIndex owner, Block& block) {
  const size_t byte_count = get_charged_bytes(block.size, block.record_count);
  block.is_in_headroom = false;
  logs_[owner].charged_bytes += byte_count;
  headroom_bytes_ -= byte_count;
  budget_->headroom_bytes -= byte_count;
  return byte_count;
}

bool JobStore::map_bytes(size_t byte_count) {
  const size_t used_bytes = get_fixed_bytes(rank_count_) + reserved_bytes_ + headroom_bytes_ +
                            overflow_bytes_ + tombstone_bytes_;
  if (!segment_->map_prefix(used_bytes + byte_count)) return false;
  index_.set_mapping(segment_->get_memory().data());
  return true;
}

bool JobStore::reserve_bytes(size_t byte_count) {
  const bool needs_lent_share =
      budget_->lender_count > 0 && segment_->get_overflow_bytes() > 0 &&
      budget_->reserved_bytes + byte_count > std::min(limit_bytes_, budget_->limit_bytes) / 2;
  if (byte_count > get_free_bytes() ||
      (needs_lent_share && !segment_->can_use_overflow(byte_count)) || !map_bytes(byte_count)) {
    return false;
  }
  budget_->reserved_bytes += byte_count;
  reserved_bytes_ += byte_count;
  const size_t preallocated_bytes = std::min(byte_count, speculative_bytes_);
  budget_->speculative_bytes -= preallocated_bytes;
  speculative_bytes_ -= preallocated_bytes;
  return true;
}

void JobStore::Reservation::release_bytes() {
  if (store_ == nullptr) return;
  store_->reserved_ranges_.erase(this);
  std::exchange(store_, nullptr)->update_reserved_blocks();
}

void JobStore::release_bytes(size_t byte_count) {
  budget_->reserved_bytes -= byte_count;
  reserved_bytes_ -= byte_count;
}

bool JobStore::reserve_blocks(Reservation& reservation, std::vector<wire::BlockRange> ranges) {
  reserved_ranges_[&reservation] = merge_ranges(std::move(ranges));
  if (!update_reserved_blocks()) {
    reserved_ranges_.erase(&reservation);
    return false;
  }
  reservation.store_ = this;
  if (headroom_bytes_ > 0) {
    for (const wire::BlockRange& range : reserved_ranges_.at(&reservation)) restore_blocks(range);
  }
  return true;
}

void JobStore::restore_blocks(const wire::BlockRange& range) {
  if (logs_.find_value(range.node()) == nullptr) return;
  std::vector<Block>& blocks = logs_[range.node()].blocks;
  for (auto block = std::ranges::lower_bound(blocks, range.first_version(), {}, &Block::version);
       block != blocks.end() && block->version <= range.last_version(); ++block) {
    if (block->is_in_headroom) reserved_block_bytes_ -= remove_from_headroom(range.node(), *block);
  }
}

bool JobStore::update_reserved_blocks() {
  std::vector<wire::BlockRange> all_ranges;
  for (const auto& [reservation, ranges] : reserved_ranges_) {
    all_ranges.insert(all_ranges.end(), ranges.begin(), ranges.end());
  }
  size_t missing_bytes = 0;
  for (const wire::BlockRange& range : merge_ranges(std::move(all_ranges))) {
    missing_bytes += count_missing_bytes(range);
  }
  if (missing_bytes <= reserved_block_bytes_) {
    release_bytes(reserved_block_bytes_ - missing_bytes);
  } else if (!reserve_bytes(missing_bytes - reserved_block_bytes_)) {
    return false;
  }
  reserved_block_bytes_ = missing_bytes;
  return true;
}

size_t JobStore::count_missing_bytes(const wire::BlockRange& range) const {
  size_t byte_count = range.end_bytes() - range.begin_bytes();
  const BlockLog* log = logs_.find_value(range.node());
  if (log == nullptr) return byte_count;
  for (auto block =
           std::ranges::lower_bound(log->blocks, range.first_version(), {}, &Block::version);
       block != log->blocks.end() && block->version <= range.last_version(); ++block) {
    if (block->is_in_headroom) continue;
    byte_count -= std::min(byte_count, block->count_charged_bytes());
  }
  return byte_count;
}

bool JobStore::is_reserved_block(const wire::BlockSlice& slice) const {
  return std::ranges::any_of(reserved_ranges_, [&](const auto& entry) {
    const std::vector<wire::BlockRange>& ranges = entry.second;
    const auto next = std::ranges::upper_bound(ranges, std::pair(slice.node(), slice.version()), {},
                                               get_first_block);
    return next != ranges.begin() && std::prev(next)->node() == slice.node() &&
           slice.version() <= std::prev(next)->last_version();
  });
}

size_t JobStore::count_stored_bytes(const IndexSet& nodes) const {
  size_t byte_count = 0;
  for (const NodeIndex node : nodes.to_vector()) {
    if (const BlockLog* log = logs_.find_value(node)) byte_count += log->charged_bytes;
  }
  return byte_count;
}

size_t JobStore::reserve_speculative_bytes(size_t byte_count) {
  const size_t max_bytes = std::min(kMaxSpeculativeBytes, budget_->limit_bytes / 4);
  const size_t other_store_bytes = budget_->speculative_bytes - speculative_bytes_;
  const size_t granted_bytes = std::min(byte_count, max_bytes - other_store_bytes);
  speculative_bytes_ = std::max(speculative_bytes_, granted_bytes);
  budget_->speculative_bytes = other_store_bytes + speculative_bytes_;
  return granted_bytes;
}

std::optional<size_t> JobStore::allocate_own_record(size_t size) {
  const size_t free_arena_bytes = arena_end_ - arena_offset_;
  const bool needs_new_arena = size > free_arena_bytes && size <= kMaxArenaRecordSize;
  // A local record is in both directories.
  const size_t byte_count =
      size + 2 * RecordIndex::kMaxBytesPerRecord + (needs_new_arena ? free_arena_bytes : 0);
  if (byte_count > get_free_bytes() && byte_count <= get_free_bytes() + reserved_block_bytes_ &&
      release_reservations_) {
    release_reservations_();
  }
  if (!reserve_bytes(byte_count)) return std::nullopt;
  if (needs_new_arena) {
    arena_offset_ = append_offset_;
    append_offset_ += kArenaSize;
    arena_end_ = append_offset_;
  }
  size_t& offset = size <= arena_end_ - arena_offset_ ? arena_offset_ : append_offset_;
  return std::exchange(offset, offset + size);
}

void JobStore::add_to_open_block(size_t record_offset, size_t record_size, PutKind kind) {
  const bool is_tombstone = kind == PutKind::kTombstone;
  const bool is_droppable = kind == PutKind::kDroppable;
  std::vector<Block>& blocks = logs_[self_].blocks;
  const auto can_append = [&](const Block& block) {
    return block.has_tombstones == is_tombstone && block.is_droppable == is_droppable &&
           block.size < kFullBlockSize && block.segment_offset + block.size == record_offset;
  };
  if (!has_open_block_ || !can_append(blocks.back())) {
    blocks.push_back({.version = blocks.size() + 1,
                      .segment_offset = record_offset,
                      .has_tombstones = is_tombstone,
                      .is_droppable = is_droppable,
                      .begin_bytes = blocks.empty() ? 0 : blocks.back().get_end_bytes()});
    has_open_block_ = true;
  }
  Block& block = blocks.back();
  block.size += static_cast<uint32_t>(record_size);
  block.stored_size = block.size;
  ++block.record_count;
}

Status JobStore::put_value(Rank rank, std::string_view key, ByteSpan value, PutKind kind) {
  if (rank >= rank_count_) return Status::kInvalidArgument;
  if (key.size() > kMaxKeySize || value.size() > kMaxValueSize) return Status::kLimitExceeded;
  const Record record{rank, static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size()),
                      put_count_};
  const std::optional<size_t> offset =
      put_count_ == UINT32_MAX ? std::nullopt : allocate_own_record(record.get_size());
  if (put_count_ < UINT32_MAX) ++put_count_;
  if (!offset) {
    lost_puts_.add_put(rank, put_count_ - 1, LostPuts::kNoVersion, IndexSet({0, kRootNode}));
    const StoreReader reader(segment_->get_memory().data(), rank);
    const StoredValue earlier_value = reader.find_value(rank, key);
    const auto find_value = std::bind_front(&StoreReader::find_value, &reader, rank);
    if (!is_put_dropped(earlier_value, key, find_value)) {
      add_tombstone(rank, key, record.put_index, earlier_value.data != nullptr);
    }
    return Status::kLimitExceeded;
  }
  logs_[self_].charged_bytes += get_charged_bytes(record.get_size(), 1);
  writer_ranks_.insert(rank);
  write_own_record(*offset, record, key, value, kind);
  return Status::kOk;
}

void JobStore::write_own_record(size_t offset, const Record& record, std::string_view key,
                                ByteSpan value, PutKind kind) {
  add_to_open_block(offset, record.get_size(), kind);
  segment_->write_bytes(offset + record.get_value_offset(), value);
  uint8_t* destination = segment_->get_memory().data() + offset;
  std::memcpy(destination, &record, sizeof record);
  std::ranges::copy(key, destination + sizeof record);
  index_.insert_record(Directory::kOwn, offset);
}

void JobStore::add_tombstone(Rank rank, std::string_view key, uint32_t put_index,
                             bool replaces_value) {
  const TombstoneKey exact_key(key);
  std::string_view tombstone_key = exact_key.get_text();
  if (!replaces_value) {
    const size_t byte_count = get_charged_bytes(sizeof(Record) + tombstone_key.size(), 2);
    if (byte_count <= free_new_key_bytes_) {
      free_new_key_bytes_ -= byte_count;
    } else {
      tombstone_key = kAbsentKeysTombstone;
      const StoreReader reader(segment_->get_memory().data(), rank);
      if (reader.find_value(rank, tombstone_key).data != nullptr) return;
    }
  }
  if (write_tombstone(rank, tombstone_key, put_index)) return;
  uint32_t& latest_index = unwritten_tombstones_[{rank, std::string(tombstone_key)}];
  latest_index = std::max(latest_index, put_index);
}

bool JobStore::write_tombstone(Rank rank, std::string_view tombstone_key, uint32_t put_index) {
  const Record record{rank, static_cast<uint32_t>(tombstone_key.size()), 0, put_index};
  // A local record is in both directories.
  const std::optional<RecordRun> run = allocate_tombstones(record.get_size(), 2);
  if (run) write_own_record(run->segment_offset, record, tombstone_key, {}, PutKind::kTombstone);
  return run.has_value();
}

std::optional<RecordRun> JobStore::allocate_tombstones(size_t size, uint32_t record_count) {
  const size_t byte_count = get_charged_bytes(size, record_count);
  if (byte_count > segment_->get_tombstone_bytes() - tombstone_bytes_ || !map_bytes(byte_count)) {
    return allocate_records(size, record_count);
  }
  tombstone_bytes_ += byte_count;
  return append_run(size, record_count);
}

uint64_t JobStore::get_replicated_version(const IndexSet& nodes) const {
  for (const auto& [version, holders] : nodes_by_version_) {
    if (!(holders & nodes).empty()) return version;
  }
  return 0;
}

void JobStore::mark_replicated(const IndexSet& nodes, uint64_t version) {
  IndexSet advanced_nodes;
  for (auto& [held_version, holders] : nodes_by_version_) {
    if (held_version >= version) break;
    advanced_nodes |= holders & nodes;
    holders = holders - nodes;
  }
  nodes_by_version_[version] |= advanced_nodes;
  std::erase_if(nodes_by_version_, [](const auto& entry) { return entry.second.empty(); });
}

IndexSet JobStore::select_lacking_nodes(uint64_t version) const {
  IndexSet nodes;
  for (const auto& [held_version, holders] : nodes_by_version_) {
    if (held_version < version) nodes |= holders;
  }
  return nodes;
}

void JobStore::abandon_blocks(std::span<const StoredSlice> slices) {
  BlockLog& log = logs_[self_];
  std::vector<size_t> record_offsets;
  for (const StoredSlice& stored : slices) {
    Block& block = log.blocks[stored.slice.version() - 1];
    if (!block.is_droppable || std::exchange(block.is_abandoned, true)) continue;
    log.charged_bytes -= get_charged_bytes(block.size, block.record_count);
    const IndexSet lacking_nodes = select_lacking_nodes(block.version);
    visit_records({block.segment_offset, block.size, block.record_count},
                  [&](const Record& record, size_t offset) {
                    lost_puts_.add_put(record.rank, record.put_index, block.version, lacking_nodes);
                    record_offsets.push_back(offset);
                  });
  }
  // A later put of the key travels in its place, or gets a tombstone itself. Another fence may have
  // delivered the earlier one.
  const uint8_t* memory = segment_->get_memory().data();
  std::set<std::pair<Rank, std::string_view>> repeated_keys;
  for (const size_t offset : record_offsets) {
    const Record& record = store_layout::get_record(memory, offset);
    const std::string_view key = record.get_key();
    const auto find_value = [&](Rank reader) {
      return StoreReader(segment_->get_memory().data(), reader).find_value(record.rank, key);
    };
    if (get_put_index(find_value(record.rank), key) != record.put_index) {
      repeated_keys.emplace(record.rank, key);
      continue;
    }
    add_tombstone(
        record.rank, key, record.put_index,
        find_value(kNoReader).data != nullptr || repeated_keys.contains({record.rank, key}));
  }
}

void JobStore::discard_block(const wire::BlockSlice& slice) {
  Block* block = slice.node() == self_ ? nullptr : find_block(slice);
  if (block == nullptr || block->is_published || block->has_tombstones || block->is_in_headroom ||
      block->is_in_overflow || is_reserved_block(slice)) {
    return;
  }
  const size_t byte_count = get_charged_bytes(block->size, block->record_count);
  if (byte_count > get_free_headroom_bytes()) {
    if (byte_count > get_free_overflow_bytes()) return;
    block->is_in_overflow = true;
    release_bytes(byte_count);
    overflow_bytes_ += byte_count;
    return;
  }
  block->is_in_headroom = true;
  logs_[slice.node()].charged_bytes -= byte_count;
  release_bytes(byte_count);
  add_headroom_bytes(byte_count);
}

bool JobStore::can_discard_bytes(size_t byte_count) const {
  return byte_count <= std::max(get_free_headroom_bytes(),
                                std::min(get_free_overflow_bytes(), get_free_bytes() / 2));
}

std::vector<StoredSlice> JobStore::collect_own_slices(const IndexSet& nodes) {
  std::erase_if(unwritten_tombstones_, [this](const auto& entry) {
    return write_tombstone(entry.first.first, entry.first.second, entry.second);
  });
  has_open_block_ = false;
  const auto& blocks = logs_[self_].blocks;
  std::vector<StoredSlice> slices;
  for (uint64_t version = get_replicated_version(nodes) + 1; version <= blocks.size(); ++version) {
    const Block& block = blocks[version - 1];
    if (block.is_abandoned) continue;
    for (uint32_t offset = 0; offset < block.size; offset += kMaxSliceSize) {
      const uint32_t size = std::min<uint32_t>(kMaxSliceSize, block.size - offset);
      const bool is_compressible =
          nodes.size() > 1 &&
          compress_bytes(get_bytes(block.segment_offset + offset, size).get_span());
      slices.push_back({{version, self_, block.size, block.record_count, offset, size,
                         is_compressible, block.has_tombstones},
                        block.segment_offset + offset});
    }
  }
  return slices;
}

std::vector<wire::BlockRange> JobStore::get_block_ranges(
    std::span<const StoredSlice> own_slices) const {
  std::vector<wire::BlockRange> ranges;
  for (const auto& [slice, segment_offset] : own_slices) {
    if (slice.offset() != 0) continue;
    const auto version = static_cast<uint32_t>(slice.version());  // at most put_count_
    const Block& block = logs_.find_value(self_)->blocks[version - 1];
    if (ranges.empty() || ranges.back().last_version() + 1 != version) {
      ranges.emplace_back(block.begin_bytes, block.get_end_bytes(), self_, version, version);
    } else {
      wire::BlockRange& last = ranges.back();
      last = {last.begin_bytes(), block.get_end_bytes(), self_, last.first_version(), version};
    }
  }
  return ranges;
}

RecordRun JobStore::append_run(size_t size, uint32_t record_count) {
  const RecordRun run{append_offset_, size, record_count};
  append_offset_ += store_layout::align_to_word(size);
  return run;
}

std::optional<RecordRun> JobStore::allocate_records(size_t size, uint32_t record_count) {
  if (size > limit_bytes_ || !reserve_bytes(get_charged_bytes(size, record_count))) {
    return std::nullopt;
  }
  return append_run(size, record_count);
}

std::optional<RecordRun> JobStore::allocate_headroom_records(size_t size, uint32_t record_count) {
  const size_t byte_count = get_charged_bytes(size, record_count);
  if (size > limit_bytes_ || byte_count > get_free_headroom_bytes() || !map_bytes(byte_count)) {
    return std::nullopt;
  }
  add_headroom_bytes(byte_count);
  return append_run(size, record_count);
}

bool JobStore::can_use_overflow(size_t byte_count) const {
  return byte_count <= get_free_overflow_bytes() && segment_->can_use_overflow(byte_count);
}

std::optional<RecordRun> JobStore::allocate_overflow_records(size_t size, uint32_t record_count) {
  const size_t byte_count = get_charged_bytes(size, record_count);
  if (size > get_free_overflow_bytes() || !can_use_overflow(byte_count) || !map_bytes(byte_count)) {
    return std::nullopt;
  }
  overflow_bytes_ += byte_count;
  return append_run(size, record_count);
}

std::optional<RecordRun> JobStore::allocate_reserved_records(size_t size, uint32_t record_count) {
  const size_t byte_count = get_charged_bytes(size, record_count);
  if (byte_count > reserved_block_bytes_ && !reserve_bytes(byte_count - reserved_block_bytes_)) {
    return std::nullopt;
  }
  reserved_block_bytes_ -= std::min(reserved_block_bytes_, byte_count);
  return append_run(size, record_count);
}

JobStore::Block* JobStore::find_block(const wire::BlockSlice& slice) {
  if (slice.node() >= kNodeIndexLimit) return nullptr;
  std::vector<Block>& blocks = logs_[slice.node()].blocks;
  const auto block = std::ranges::lower_bound(blocks, slice.version(), {}, &Block::version);
  return block != blocks.end() && block->version == slice.version() ? &*block : nullptr;
}

JobStore::Block* JobStore::find_or_allocate_block(const wire::BlockSlice& slice,
                                                  bool may_overflow) {
  if (slice.node() >= kNodeIndexLimit) return nullptr;
  auto& [blocks, charged_bytes] = logs_[slice.node()];
  const auto position = std::ranges::lower_bound(blocks, slice.version(), {}, &Block::version);
  if (position != blocks.end() && position->version == slice.version()) return &*position;
  if (slice.node() == self_) return nullptr;
  std::optional<RecordRun> run;
  bool is_in_overflow = false;
  if (slice.has_tombstones()) {
    run = allocate_tombstones(slice.block_size(), slice.record_count());
  } else if (is_reserved_block(slice)) {
    run = allocate_reserved_records(slice.block_size(), slice.record_count());
  } else {
    if (may_overflow &&
        !leaves_half_of_limit(get_charged_bytes(slice.block_size(), slice.record_count()))) {
      run = allocate_overflow_records(slice.block_size(), slice.record_count());
    }
    is_in_overflow = run.has_value();
    if (!run) run = allocate_records(slice.block_size(), slice.record_count());
  }
  if (!run) return nullptr;
  if (!slice.has_tombstones()) charged_bytes += get_charged_bytes(run->size, run->record_count);
  return &*blocks.insert(position, {.version = slice.version(),
                                    .segment_offset = run->segment_offset,
                                    .size = slice.block_size(),
                                    .record_count = slice.record_count(),
                                    .is_in_overflow = is_in_overflow,
                                    .has_tombstones = slice.has_tombstones()});
}

std::optional<std::vector<StoredSlice>> JobStore::store_slices(
    std::span<const wire::BlockSlice> slices, ByteSpan data, bool may_overflow) {
  std::vector<StoredSlice> stored_slices;
  stored_slices.reserve(slices.size());
  for (const wire::BlockSlice& slice : slices) {
    Block* block = find_or_allocate_block(slice, may_overflow);
    if (block == nullptr || slice.block_size() != block->size || slice.size() > data.size() ||
        slice.offset() > block->stored_size || slice.size() > block->size - slice.offset()) {
      return std::nullopt;
    }
    if (const uint32_t end = slice.offset() + slice.size(); end > block->stored_size) {
      segment_->write_bytes(block->segment_offset + block->stored_size,
                            data.first(slice.size()).last(end - block->stored_size));
      block->stored_size = end;
    }
    stored_slices.push_back({slice, block->segment_offset + slice.offset()});
    data = data.subspan(slice.size());
  }
  return stored_slices;
}

template <typename Visit>
void JobStore::visit_records(const RecordRun& run, Visit visit) const {
  const uint8_t* memory = segment_->get_memory().data();
  const size_t end = run.segment_offset + run.size;
  size_t offset = run.segment_offset;
  for (uint32_t index = 0; index < run.record_count && offset + sizeof(Record) <= end; ++index) {
    const Record& record = store_layout::get_record(memory, offset);
    if (record.rank >= rank_count_ || record.get_size() > end - offset) return;
    // Each header is a cache miss that depends on the previous one, but sizes tend to be equal.
    __builtin_prefetch(memory +
                       std::min(offset + kPrefetchRecordCount * record.get_size(), append_offset_));
    visit(record, offset);
    offset += record.get_size();
  }
}

void JobStore::publish_block(const wire::BlockSlice& slice) {
  Block* block = find_block(slice);
  if (block == nullptr || block->stored_size < block->size ||
      std::exchange(block->is_published, true)) {
    return;
  }
  // A fence has no reservation for blocks in its votes, nor for the copies of an oversized table.
  if (block->is_in_headroom && reserve_bytes(get_charged_bytes(block->size, block->record_count))) {
    remove_from_headroom(slice.node(), *block);
  }
  publish_records({block->segment_offset, block->size, block->record_count});
}

void JobStore::publish_records(const RecordRun& run) {
  visit_records(run, [&](const Record& /*record*/, size_t offset) {
    index_.insert_record(Directory::kFenced, offset);
  });
}

std::vector<RecordRun> JobStore::find_rank_records(std::span<const StoredSlice> slices,
                                                   Rank rank) const {
  std::vector<RecordRun> runs;
  const auto add_record = [&](const Record& record, size_t offset) {
    if (record.rank != rank) return;
    if (runs.empty() || runs.back().segment_offset + runs.back().size != offset) {
      runs.push_back({offset});
    }
    runs.back().size += record.get_size();
    ++runs.back().record_count;
  };
  for (const auto& [slice, segment_offset] : slices) {
    if (slice.offset() != 0) continue;
    visit_records({segment_offset, slice.block_size(), slice.record_count()}, add_record);
  }
  return runs;
}

}  // namespace banyan
