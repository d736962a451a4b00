#include <gtest/gtest.h>

#include <atomic>
#include <thread>

#include "core/store/job_store.hpp"
#include "core/store/record_copies.hpp"
#include "core/transfer/transfer_tree.hpp"
#include "support/heap_segment.hpp"

namespace banyan {
namespace {

constexpr uint32_t kRankCount = 8;
constexpr Rank kOtherRank = 7;

JobStore make_store(NodeIndex node, size_t limit_bytes = 0) {
  return {test::create_heap_segment(JobStore::get_fixed_bytes(kRankCount), limit_bytes), kRankCount,
          node};
}

std::optional<std::string_view> get_value(const JobStore& store, Rank owner, std::string_view key,
                                          Rank reader = kOtherRank) {
  const auto value =
      StoreReader(store.get_segment().get_memory().data(), reader).find_value(owner, key);
  if (value.data == nullptr) return std::nullopt;
  return as_string_view({value.data, value.size});
}

Status put_text(JobStore& store, Rank rank, std::string_view key, std::string_view text) {
  return store.put_value(rank, key, as_byte_span(text));
}

bool copy_slice(const JobStore& source, const StoredSlice& stored, JobStore& destination) {
  const Bytes bytes = source.get_bytes(stored.segment_offset, stored.slice.size());
  return destination.store_slices({&stored.slice, 1}, bytes.get_span()).has_value();
}

void replicate_blocks(JobStore& source, JobStore& destination) {
  const IndexSet nodes({0, 2});
  for (const StoredSlice& stored : source.collect_own_slices(nodes)) {
    ASSERT_TRUE(copy_slice(source, stored, destination));
    destination.publish_block(stored.slice);
    source.mark_replicated(nodes, stored.slice.version());
  }
}

class StoreTest : public testing::Test {
 protected:
  JobStore source_ = make_store(0);
  JobStore destination_ = make_store(1);
};

// Scattered ranks of a large job, which arrive one by one.
class SparseDirectoryTest : public testing::Test {
 protected:
  static constexpr uint32_t kLargeRankCount = 1'000'000;
  static constexpr uint32_t kRankStride = 241;

  static JobStore make_large_store(NodeIndex node) {
    return {test::create_heap_segment(JobStore::get_fixed_bytes(kLargeRankCount), size_t{4} << 20),
            kLargeRankCount, node};
  }

  SparseDirectoryTest() { destination_.set_stale({0, kLargeRankCount}, true); }

  void fetch_value(Rank rank, std::string_view key) {
    put_text(source_, rank, key, std::to_string(rank));
    const std::vector<StoredSlice> slices = source_.collect_own_slices(IndexSet({0, 2}));
    source_.mark_replicated(IndexSet({0, 2}), slices.back().slice.version());
    const RecordRun source_run = source_.find_rank_records(slices, rank).at(0);
    const RecordRun run = destination_.allocate_records(source_run.size, 1).value_or(RecordRun{});
    destination_.write_bytes(run.segment_offset,
                             source_.get_bytes(source_run.segment_offset, run.size).get_span());
    destination_.publish_rank_records(rank, run);
    EXPECT_TRUE(is_stale(rank));
    destination_.set_stale({rank, rank + 1}, false);
  }

  const uint8_t* get_memory() const { return destination_.get_segment().get_memory().data(); }
  bool is_stale(Rank rank) const { return StoreReader(get_memory(), kOtherRank).is_stale(rank); }
  // The next two are what a library before protocol version 5 reads.
  bool has_stale_bit(Rank rank) const {
    using namespace store_layout;
    return (load_word(get_memory(), get_stale_word_offset(rank)) & get_stale_mask(rank)) != 0;
  }
  bool has_fenced_entry(Rank rank) const {
    using namespace store_layout;
    return load_word(get_memory(), get_entry_offset(kLargeRankCount, Directory::kFenced, rank)) !=
           0;
  }

  JobStore source_ = make_large_store(0);
  JobStore destination_ = make_large_store(1);
};

TEST_F(SparseDirectoryTest, RanksUseTheFencedDirectoryOnlyOnceTheSparseOneIsFull) {
  for (Rank rank = 0; rank < kLargeRankCount; rank += kRankStride) fetch_value(rank, "key");
  for (Rank rank = 0; rank < kLargeRankCount; rank += kRankStride) {
    ASSERT_EQ(get_value(destination_, rank, "key"), std::to_string(rank));
    ASSERT_FALSE(is_stale(rank));
    ASSERT_TRUE(is_stale(rank + 1));
    ASSERT_EQ(has_fenced_entry(rank), rank / kRankStride >= store_layout::kSparseSlotCount * 3 / 4);
    ASSERT_NE(has_fenced_entry(rank), has_stale_bit(rank));
  }
}

TEST_F(SparseDirectoryTest, RankKeepsItsRecordsThroughLaterFences) {
  fetch_value(5000, "first");
  destination_.set_stale({0, kLargeRankCount}, true);
  fetch_value(5000, "second");
  for (const Rank rank : {5000, 5001}) put_text(source_, rank, "third", "block");
  replicate_blocks(source_, destination_);
  fetch_value(5001, "fourth");
  destination_.set_stale({4999, 5003}, false);
  for (const Rank rank : {4999, 5000, 5001, 5002}) EXPECT_FALSE(is_stale(rank));
  EXPECT_EQ(get_value(destination_, 5000, "first"), "5000");
  EXPECT_EQ(get_value(destination_, 5000, "second"), "5000");
  EXPECT_EQ(get_value(destination_, 5000, "third"), "block");
  EXPECT_EQ(get_value(destination_, 5001, "third"), "block");
  EXPECT_EQ(get_value(destination_, 5001, "fourth"), "5001");
}

TEST_F(SparseDirectoryTest, RetirementGivesAnOlderLibraryEveryRank) {
  fetch_value(5000, "key");
  fetch_value(9000, "key");
  destination_.set_stale({9000, 9001}, true);
  destination_.retire_sparse_directory();
  fetch_value(20'000, "key");
  for (const Rank rank : {5000, 9000, 20'000}) {
    EXPECT_TRUE(has_fenced_entry(rank));
    EXPECT_EQ(has_stale_bit(rank), rank == 9000);
  }
  destination_.set_stale({5000, 5001}, true);
  fetch_value(5000, "second");
  EXPECT_EQ(get_value(destination_, 5000, "key"), "5000");
  EXPECT_EQ(get_value(destination_, 5000, "second"), "5000");
}

TEST_F(StoreTest, BlockIsReservedOnceUntilItArrivesOrItsLastReservationEnds) {
  std::vector<StoredSlice> slices;
  for (int index = 0; index < 4; ++index) {
    put_text(source_, 0, "key", "value");
    slices = source_.collect_own_slices(IndexSet({0, 2}));
  }
  ASSERT_EQ(slices.size(), 4U);
  const size_t block_bytes = JobStore::get_charged_bytes(slices[0].slice.block_size(), 1);
  JobStore store = make_store(1, 3 * block_bytes);
  const auto reserve_blocks = [&](JobStore::Reservation& reservation,
                                  const std::vector<StoredSlice>& blocks) {
    return store.reserve_blocks(reservation, source_.get_block_ranges(blocks));
  };
  std::array<JobStore::Reservation, 3> reservations;
  ASSERT_TRUE(reserve_blocks(reservations[0], {slices[0], slices[1]}));
  ASSERT_TRUE(reserve_blocks(reservations[1], {slices[1], slices[3]}));
  EXPECT_FALSE(reserve_blocks(reservations[2], slices));
  EXPECT_EQ(store.get_reserved_bytes(), 3 * block_bytes);

  EXPECT_FALSE(copy_slice(source_, slices[2], store));
  EXPECT_TRUE(copy_slice(source_, slices[3], store));
  reservations[0].release_bytes();
  EXPECT_EQ(store.get_reserved_bytes(), 2 * block_bytes);
  reservations[1].release_bytes();
  EXPECT_EQ(store.get_reserved_bytes(), block_bytes);
}

TEST_F(StoreTest, OnlyTheOwnerSeesAnUnfencedPut) {
  put_text(source_, 0, "key", "fenced");
  replicate_blocks(source_, source_);
  put_text(source_, 0, "key", "unfenced");
  EXPECT_EQ(get_value(source_, 0, "key", 0), "unfenced");
  EXPECT_EQ(get_value(source_, 0, "key"), "fenced");
  EXPECT_EQ(get_value(source_, 0, "other"), std::nullopt);
  EXPECT_EQ(get_value(source_, 1, "key"), std::nullopt);
  EXPECT_EQ(get_value(source_, kRankCount, "key"), std::nullopt);
}

TEST_F(StoreTest, AcceptsSizesUpToTheLimits) {
  const std::string longest_key(kMaxKeySize, 'k');
  const std::string largest_value(kMaxValueSize, 'v');
  EXPECT_EQ(put_text(source_, 0, "empty", ""), Status::kOk);
  EXPECT_EQ(put_text(source_, 0, longest_key, largest_value), Status::kOk);
  EXPECT_EQ(put_text(source_, 0, longest_key + "k", ""), Status::kLimitExceeded);
  EXPECT_EQ(put_text(source_, 0, "key", largest_value + "v"), Status::kLimitExceeded);
  replicate_blocks(source_, destination_);
  EXPECT_EQ(get_value(destination_, 0, "empty"), "");
  EXPECT_TRUE(get_value(destination_, 0, longest_key) == largest_value);
}

TEST_F(StoreTest, OverwritingKeepsEarlierPointersValid) {
  put_text(source_, 0, "key", "first");
  replicate_blocks(source_, destination_);
  const auto first_value = get_value(destination_, 0, "key");
  for (int version = 0; version < 100'000; ++version) {
    put_text(source_, 0, "key", std::to_string(version));
    replicate_blocks(source_, destination_);
    ASSERT_EQ(get_value(destination_, 0, "key"), std::to_string(version));
  }
  EXPECT_EQ(first_value, "first");
}

TEST_F(StoreTest, FullStoreRefusesPutsAndKeepsEveryKey) {
  for (size_t limit_bytes = 1; limit_bytes < 20'000'000; limit_bytes = limit_bytes * 3 + 1) {
    JobStore store = make_store(0, limit_bytes);
    size_t key_count = 0;
    while (put_text(store, 0, std::to_string(key_count), "value") == Status::kOk) ++key_count;
    EXPECT_GE(key_count, limit_bytes / 200);
    replicate_blocks(store, store);
    for (size_t index = 0; index < key_count; ++index) {
      ASSERT_EQ(get_value(store, 0, std::to_string(index)), "value");
      ASSERT_EQ(get_value(store, 0, std::to_string(index), 0), "value");
    }
  }
}

TEST_F(StoreTest, ReaderNeverMissesAKeyWhileTablesGrow) {
  constexpr int kKeyCount = 50'000;
  std::atomic<int> published_count = 0;
  const std::jthread writer([&] {
    for (int index = 0; index < kKeyCount; published_count = ++index) {
      put_text(source_, 0, std::to_string(index), std::to_string(index));
      replicate_blocks(source_, destination_);
    }
  });
  for (uint64_t attempt = 0; published_count < kKeyCount; ++attempt) {
    if (published_count == 0) continue;
    const std::string key = std::to_string(attempt % published_count);
    ASSERT_EQ(get_value(destination_, 0, key), key);
  }
}

TEST_F(StoreTest, CollectsFromTheOldestVersionThatANodeLacks) {
  for (const NodeIndex peer : {1, 2}) {
    put_text(source_, 0, "key", "value");
    const IndexSet nodes = IndexSet::from_indexes({0, peer});
    source_.mark_replicated(nodes, source_.collect_own_slices(nodes).back().slice.version());
  }
  EXPECT_EQ(source_.collect_own_slices(IndexSet::from_indexes({0, 2})).size(), 0U);
  EXPECT_EQ(source_.collect_own_slices(IndexSet({0, 3})).size(), 1U);
  EXPECT_EQ(source_.collect_own_slices(IndexSet({0, 4})).size(), 2U);
}

TEST_F(StoreTest, IgnoresDuplicateSlicesAndRejectsGaps) {
  const std::string value(2 * kMaxSliceSize, 'v');
  put_text(source_, 0, "key", value);
  const auto slices = source_.collect_own_slices(IndexSet({0, 2}));
  ASSERT_EQ(slices.size(), 3U);
  EXPECT_FALSE(copy_slice(source_, slices[1], destination_));
  EXPECT_FALSE(destination_.store_slices({&slices[0].slice, 1}, as_byte_span("truncated")));
  for (const size_t index : {0, 1, 0}) {
    EXPECT_TRUE(copy_slice(source_, slices[index], destination_));
  }
  destination_.publish_block(slices[0].slice);
  EXPECT_EQ(get_value(destination_, 0, "key"), std::nullopt);
  replicate_blocks(source_, destination_);
  EXPECT_TRUE(get_value(destination_, 0, "key") == value);
}

TEST_F(StoreTest, SmallPutsFormOneBlockWhileOtherBlocksArrive) {
  for (int index = 0; index < 64; ++index) {
    put_text(destination_, 1, std::to_string(index), std::string(2048, 'v'));
    put_text(source_, 0, "key", "value");
    replicate_blocks(source_, destination_);
  }
  EXPECT_EQ(destination_.collect_own_slices(IndexSet({0, 2})).back().slice.version(), 1U);
}

TEST(TransferTreeTest, SpansTheNodesAndEntersEachMachineOnce) {
  for (const uint32_t nodes_per_machine : {1, 3, 8, 100}) {
    std::vector<NodeEntry> entries;
    IndexSet nodes;
    IndexSet machines;
    for (NodeIndex last_node = 0; last_node < 80; ++last_node) {
      entries.push_back({.machine_index = last_node / nodes_per_machine});
      if (last_node % 7 == 0) continue;
      nodes.insert(last_node);
      machines.insert(last_node / nodes_per_machine);

      const NodeTable table(2, NodeEntry{}, entries);
      IndexSet reached_nodes;
      uint32_t crossing_count = 0;
      std::vector<std::tuple<NodeIndex, NodeIndex, uint32_t>> edges{
          {last_node, last_node, nodes.size()}};
      while (!edges.empty()) {
        const auto [sender, node, expected_node_count] = edges.back();
        edges.pop_back();
        ASSERT_FALSE(reached_nodes.contains(node));
        reached_nodes.insert(node);
        if (sender / nodes_per_machine != node / nodes_per_machine) ++crossing_count;
        auto neighbours = get_transfer_neighbours(table, nodes, node);
        EXPECT_LE(neighbours.size(), 5U);
        ASSERT_EQ(std::erase_if(neighbours,
                                [sender = sender](const auto& neighbour) {
                                  return neighbour.node == sender;
                                }),
                  sender == node ? 0U : 1U);
        uint32_t node_count = 1;
        for (const TransferNeighbour& neighbour : neighbours) {
          edges.emplace_back(node, neighbour.node, neighbour.node_count);
          node_count += neighbour.node_count;
        }
        ASSERT_EQ(node_count, expected_node_count);
      }
      EXPECT_EQ(reached_nodes, nodes);
      EXPECT_EQ(crossing_count, machines.size() - 1);
    }
  }
}

class TombstoneTest : public testing::Test {
 protected:
  static constexpr size_t kLimitBytes = size_t{64} << 10;

  static JobStore create_store(NodeIndex node) {
    return {test::create_heap_segment(JobStore::get_fixed_bytes(2), kLimitBytes), 2, node};
  }

  void deliver_puts() {
    for (const auto& [slice, segment_offset] : writer_.collect_own_slices(nodes_)) {
      const Bytes bytes = writer_.get_bytes(segment_offset, slice.size());
      ASSERT_TRUE(reader_.store_slices({&slice, 1}, bytes.get_span()));
      for (JobStore* store : {&writer_, &reader_}) store->publish_block(slice);
      writer_.mark_replicated(nodes_, slice.version());
    }
  }

  bool is_dropped(std::string_view key) const {
    return RecordCopies().is_put_dropped({reader_.get_segment().get_memory().data(), 1}, 0, key);
  }

  IndexSet nodes_{{0, 2}};
  JobStore writer_ = create_store(0);
  JobStore reader_ = create_store(1);
};

TEST_F(TombstoneTest, HidesExactlyTheDroppedKeysUntilTheyArePutAgain) {
  for (const char* key : {"kept", "replaced"}) writer_.put_value(0, key, {});
  deliver_puts();
  for (const char* key : {"replaced", "added"}) writer_.put_value(0, key, {});
  writer_.abandon_blocks(writer_.collect_own_slices(nodes_));
  while (reader_.put_value(1, "filler", {}) == Status::kOk) {
  }
  deliver_puts();
  EXPECT_TRUE(is_dropped("replaced") && is_dropped("added"));
  EXPECT_FALSE(is_dropped("kept") || is_dropped("absent"));
  writer_.put_value(0, "replaced", {});
  deliver_puts();
  EXPECT_FALSE(is_dropped("replaced"));
}

TEST_F(TombstoneTest, AnyNumberOfRefusedPutsFits) {
  for (const char* key : {"kept", "replaced"}) writer_.put_value(0, key, {});
  deliver_puts();
  const std::vector<uint8_t> value(kLimitBytes);
  for (int index = 0; index < 100'000; ++index) {
    ASSERT_EQ(writer_.put_value(0, std::to_string(index), value), Status::kLimitExceeded);
    if (index > 50'000) writer_.put_value(0, "replaced", value);
  }
  deliver_puts();
  EXPECT_FALSE(writer_.lacks_tombstones());
  EXPECT_TRUE(is_dropped("0") && is_dropped("99999") && is_dropped("replaced"));
  EXPECT_FALSE(is_dropped("kept"));
}

}  // namespace
}  // namespace banyan
