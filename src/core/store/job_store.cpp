#include "core/store/job_store.hpp"

#include <cstring>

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
constexpr size_t kPrefetchRecordCount = 8;

}  // namespace

JobStore::JobStore(std::shared_ptr<Segment> segment, uint32_t rank_count, NodeIndex self)
    : segment_(std::move(segment)),
      rank_count_(rank_count),
      self_(self),
      index_(segment_->get_memory(), rank_count),
      append_offset_(store_layout::get_records_offset(rank_count)),
      limit_bytes_(segment_->get_memory().size() - get_fixed_bytes(rank_count)),
      nodes_by_version_{{0, IndexSet({0, kRootNode})}} {}

size_t JobStore::get_fixed_bytes(uint32_t rank_count) {
  return store_layout::get_records_offset(rank_count) + kArenaSize;
}

Bytes JobStore::get_bytes(size_t segment_offset, size_t size) const {
  return {segment_, segment_->get_memory().subspan(segment_offset, size)};
}

bool JobStore::reserve_bytes(size_t byte_count) {
  if (byte_count > limit_bytes_ - reserved_bytes_) return false;
  reserved_bytes_ += byte_count;
  return true;
}

std::optional<size_t> JobStore::allocate_own_record(size_t size) {
  const size_t free_arena_bytes = arena_end_ - arena_offset_;
  const bool needs_new_arena = size > free_arena_bytes && size <= kMaxArenaRecordSize;
  // A local record is in both directories.
  if (!reserve_bytes(size + 2 * RecordIndex::kMaxBytesPerRecord +
                     (needs_new_arena ? free_arena_bytes : 0))) {
    return std::nullopt;
  }
  if (needs_new_arena) {
    arena_offset_ = append_offset_;
    append_offset_ += kArenaSize;
    arena_end_ = append_offset_;
  }
  size_t& offset = size <= arena_end_ - arena_offset_ ? arena_offset_ : append_offset_;
  return std::exchange(offset, offset + size);
}

void JobStore::add_to_open_block(size_t record_offset, size_t record_size) {
  std::vector<Block>& blocks = logs_[self_].blocks;
  if (!has_open_block_ || blocks.back().size >= kFullBlockSize ||
      blocks.back().segment_offset + blocks.back().size != record_offset) {
    blocks.push_back({record_offset});
    has_open_block_ = true;
  }
  Block& block = blocks.back();
  block.size += static_cast<uint32_t>(record_size);
  block.stored_size = block.size;
  ++block.record_count;
}

Status JobStore::put_value(Rank rank, std::string_view key, ByteSpan value) {
  if (rank >= rank_count_) return Status::kInvalidArgument;
  if (key.size() > kMaxKeySize || value.size() > kMaxValueSize) return Status::kLimitExceeded;
  const Record record{rank, static_cast<uint32_t>(key.size()), static_cast<uint32_t>(value.size())};
  const std::optional<size_t> offset = allocate_own_record(record.get_size());
  if (!offset) {
    refused_ranks_.insert(rank);
    return Status::kLimitExceeded;
  }
  own_bytes_ += record.get_size() + RecordIndex::kMaxBytesPerRecord;
  writer_ranks_.insert(rank);
  add_to_open_block(*offset, record.get_size());

  segment_->write_bytes(*offset + record.get_value_offset(), value);
  uint8_t* destination = segment_->get_memory().data() + *offset;
  std::memcpy(destination, &record, sizeof record);
  std::ranges::copy(key, destination + sizeof record);
  index_.insert_record(Directory::kOwn, *offset);
  return Status::kOk;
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

std::vector<StoredSlice> JobStore::collect_own_slices(const IndexSet& nodes) {
  has_open_block_ = false;
  const std::vector<Block>& blocks = logs_[self_].blocks;
  std::vector<StoredSlice> slices;
  for (uint64_t version = get_replicated_version(nodes) + 1; version <= blocks.size(); ++version) {
    const Block& block = blocks[version - 1];
    for (uint32_t offset = 0; offset < block.size; offset += kMaxSliceSize) {
      const uint32_t size = std::min<uint32_t>(kMaxSliceSize, block.size - offset);
      slices.push_back({{version, self_, block.size, block.record_count, offset, size},
                        block.segment_offset + offset});
    }
  }
  return slices;
}

JobStore::Block* JobStore::find_or_allocate_block(const wire::BlockSlice& slice) {
  std::vector<Block>& blocks = logs_[slice.node()].blocks;
  if (slice.version() == 0 || slice.version() > blocks.size() + 1) return nullptr;
  if (slice.version() <= blocks.size()) return &blocks[slice.version() - 1];
  if (!reserve_bytes(store_layout::align_to_word(slice.block_size()) +
                     slice.record_count() * RecordIndex::kMaxBytesPerRecord)) {
    return nullptr;
  }
  blocks.push_back({append_offset_, slice.block_size(), 0, slice.record_count()});
  append_offset_ += store_layout::align_to_word(slice.block_size());
  return &blocks.back();
}

std::optional<std::vector<StoredSlice>> JobStore::store_slices(
    std::span<const wire::BlockSlice> slices, ByteSpan data) {
  std::vector<StoredSlice> stored_slices;
  stored_slices.reserve(slices.size());
  for (const wire::BlockSlice& slice : slices) {
    Block* block = find_or_allocate_block(slice);
    if (block == nullptr || slice.size() > data.size() || slice.offset() > block->stored_size ||
        slice.size() > block->size - slice.offset()) {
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

void JobStore::publish_blocks(NodeIndex node, uint64_t version) {
  BlockLog& log = logs_[node];
  while (log.published_version < std::min<uint64_t>(version, log.blocks.size())) {
    const Block& block = log.blocks[log.published_version];
    if (block.stored_size < block.size) return;
    index_block(block);
    ++log.published_version;
  }
}

void JobStore::index_block(const Block& block) {
  const uint8_t* memory = segment_->get_memory().data();
  const size_t end = block.segment_offset + block.size;
  size_t offset = block.segment_offset;
  for (uint32_t index = 0; index < block.record_count && offset + sizeof(Record) <= end; ++index) {
    const Record& record = store_layout::get_record(memory, offset);
    if (record.rank >= rank_count_ || record.get_size() > end - offset) return;
    // Each header is a cache miss that depends on the previous one, but sizes tend to be equal.
    __builtin_prefetch(memory +
                       std::min(offset + kPrefetchRecordCount * record.get_size(), append_offset_));
    index_.insert_record(Directory::kFenced, offset);
    offset += record.get_size();
  }
}

}  // namespace banyan
