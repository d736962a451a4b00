#include <gmock/gmock.h>

#include <numeric>

#include "unit/core/stream_fixture.hpp"

namespace banyan::test {
namespace {

NodeTable make_node_table(uint32_t node_count,
                          const std::function<uint32_t(NodeIndex)>& get_machine) {
  std::vector<NodeEntry> entries(node_count);
  for (NodeIndex node = 0; node < node_count; ++node) {
    entries[node].machine_index = get_machine(node);
  }
  return {2, NodeEntry{}, entries};
}

TEST(HolderRingTest, HoldersAreOnAsManyMachinesAsPossible) {
  for (const uint32_t machine_count : {1, 2, 8, 16, 17, 40}) {
    for (const bool is_round_robin : {false, true}) {
      const uint32_t node_count = machine_count * 32;
      const NodeTable table = make_node_table(node_count, [&](NodeIndex node) {
        return is_round_robin ? node % machine_count : node / 32;
      });
      const HolderRing ring(table, IndexSet({0, node_count}));
      std::vector<uint32_t> copy_counts(node_count);
      for (NodeIndex owner = 0; owner < node_count; ++owner) {
        IndexSet holders;
        IndexSet machines;
        for (const NodeIndex holder : ring.select_holders(owner)) {
          holders.insert(holder);
          machines.insert(table.get_machine_index(holder));
          ++copy_counts[holder];
        }
        ASSERT_EQ(holders.size(), kHolderCount);
        ASSERT_EQ(machines.size(), std::min(machine_count, kHolderCount));
      }
      EXPECT_LE(std::ranges::max(copy_counts), 2 * kHolderCount);
    }
  }
}

TEST(HolderRingTest, EveryTenthOfTheRingHasAHolder) {
  for (uint32_t node_count = 4 * kHolderCount; node_count < 700; ++node_count) {
    for (const uint32_t nodes_per_machine : {1, 3, 8, 1000}) {
      const NodeTable table =
          make_node_table(node_count, [&](NodeIndex node) { return node / nodes_per_machine; });
      for (const NodeIndex owner : {0U, 5U, node_count - 1}) {
        auto holders = HolderRing(table, IndexSet({0, node_count})).select_holders(owner);
        std::ranges::sort(holders);
        holders.push_back(holders.front() + node_count);
        std::adjacent_difference(holders.begin(), holders.end(), holders.begin());
        ASSERT_LE(*std::max_element(holders.begin() + 1, holders.end()), (node_count + 9) / 10)
            << node_count << " nodes, " << nodes_per_machine << " per machine";
      }
    }
  }
}

TEST_F(StreamTest, SucceedsWithSixteenCopiesAndTheBackup) {
  run_wireup(1);
  EXPECT_GT(cluster_->get_backup().get_server().get_stored_bytes(), kNodeCount * kNodeBytes);
  cluster_->run_for(15s);
  for (Rank owner = 0; owner < kNodeCount; ++owner) {
    EXPECT_EQ(select_up_to_date_readers(owner).size(), kHolderCount);
  }
  const uint64_t sent_bytes = cluster_->get_backup().get_sent_bytes();
  expect_reads(all_ranks_, all_ranks_);
  EXPECT_EQ(cluster_->get_backup().get_sent_bytes(), sent_bytes);
  EXPECT_EQ(cluster_->get_max_record_count(), 2U) << "the set's sequence number and the stream";
  EXPECT_THAT(cluster_->get_phases(), testing::ElementsAre("fence_1_entered", "fence_1_completed"));
  cluster_->remove_job();
  cluster_->run_for(10ms);
  EXPECT_EQ(cluster_->get_backup().get_server().get_stored_bytes(), 0U);
}

TEST_F(StreamTest, CollectsWithoutABackup) {
  backup_limit_bytes_.reset();
  run_wireup(1);
  EXPECT_EQ(select_up_to_date_readers(0), all_ranks_);
}

TEST_F(StreamTest, CollectsIfTheBackupLacksTheMemory) {
  backup_limit_bytes_ = (kNodeCount - 1) * kNodeBytes;
  run_wireup(1);
  expect_reads(all_ranks_, all_ranks_);
  EXPECT_EQ(miss_count_, 0U);
}

TEST_F(StreamTest, CollectsOnceTheBackupIsSilent) {
  start_cluster(1);
  cluster_->get_backup().set_silent(true);
  for (const Duration timeout : {BackupClient::kSilenceTimeout + 500ms, Duration(500ms)}) {
    for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kNodeBytes);
    run_fence(all_ranks_, timeout);
    expect_reads(all_ranks_, all_ranks_);
  }
  EXPECT_EQ(miss_count_, 0U);
}

TEST_F(StreamTest, UploadsAndRequestsOutlastResetLinks) {
  start_cluster(1);
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, 10 * kNodeBytes);
  const auto reset_links_repeatedly = [&] {
    for (int index = 0; index < 200; ++index) {
      cluster_->get_scheduler().schedule_task(index * 2300us,
                                              [&] { cluster_->get_backup().reset_links(); });
    }
  };
  reset_links_repeatedly();
  run_fence(all_ranks_, 3s);
  ASSERT_EQ(select_up_to_date_readers(1).size(), kHolderCount);
  kill_nodes(IndexSet({1, kNodeCount}));
  reset_links_repeatedly();
  for (Rank owner = 0; owner < kNodeCount; ++owner) start_read(0, owner);
  EXPECT_EQ(collect_success_count(3s), kNodeCount);
}

TEST_F(StreamTest, AutoStreamsOnlyWhereThatIsCheaper) {
  select_auto_mode(wire::FailurePolicy::Abort);
  const auto count_holders = [&](uint32_t node_count, uint32_t ranks_per_node) {
    run_wireup(ranks_per_node, 0, node_count);
    return select_up_to_date_readers(0).size() / ranks_per_node;
  };
  EXPECT_EQ(count_holders(63, 1), 63U);
  EXPECT_EQ(count_holders(64, 1), kHolderCount);
  EXPECT_EQ(count_holders(64, 32), 64U);
}

TEST_F(StreamTest, MpiJobWithoutABackupCollectsOnceANodeHasUsedLibbanyan) {
  select_auto_mode(wire::FailurePolicy::Auto);
  backup_limit_bytes_.reset();
  start_cluster(1);
  cluster_->get_participant(7).require_tables(FenceCluster::kJobId);
  for (const Rank rank : all_ranks_.to_vector()) {
    cluster_->get_participant(rank).skip_background(FenceCluster::kJobId);
    put_value(rank, kNodeBytes);
  }
  run_fence(all_ranks_);
  EXPECT_EQ(select_up_to_date_readers(0), all_ranks_);
}

TEST_F(StreamTest, FenceOfLibbanyanWaitsForTheTableThatMpiHasStreamed) {
  select_auto_mode(wire::FailurePolicy::Auto);
  start_cluster(1);
  for (const Rank rank : all_ranks_.to_vector()) {
    cluster_->get_participant(rank).skip_background(FenceCluster::kJobId);
    put_value(rank, kNodeBytes);
  }
  run_fence(all_ranks_);
  const IndexSet holders = select_up_to_date_readers(3);
  ASSERT_EQ(holders.size(), kHolderCount);
  const IndexSet readers({1, 3});
  for (const NodeIndex node : holders.to_vector()) cluster_->pause_node(node, 200ms);
  for (const Rank rank : readers.to_vector()) {
    cluster_->get_participant(rank).require_tables(FenceCluster::kJobId);
  }
  run_fence(readers);
  kill_nodes(all_ranks_ - readers);
  expect_reads(readers, IndexSet({0, kNodeCount}));
  EXPECT_EQ(miss_count_, 0U);
  EXPECT_THAT(cluster_->get_abort_reasons(), testing::IsEmpty());
}

TEST_F(StreamTest, OwnPauseDoesNotDelayTheSuspicionOfASilentPeer) {
  start_cluster(1, 0, 2);
  RequestMonitor monitor(cluster_->get_mesh(0).get_scheduler(), [] {});
  for (int index = 0; index < 64; ++index) {
    RequestMonitor::Request request = monitor.start_request(1);
    request.send_time -= 3s;  // the clock has advanced, but no timer has run
    monitor.complete_request(request);
  }
  monitor.start_request(1);
  cluster_->run_for(300ms);
  EXPECT_TRUE(monitor.get_suspects().contains(1));
}

TEST_F(StreamTest, OverloadedPeersCauseFewHedges) {
  start_cluster(1, 0, 2);
  Scheduler& scheduler = cluster_->get_mesh(0).get_scheduler();
  NodeIndex peer_count = 0;
  RequestMonitor::Request request;
  std::function<void()> hedge_request;
  RequestMonitor monitor(scheduler, [&] { hedge_request(); });
  // Every peer answers after 1 s, and a reader then sends its next request.
  const std::function<void(NodeIndex)> send_request = [&](NodeIndex peer) {
    request = monitor.start_request(peer);
    scheduler.schedule_task(1s, [&, peer] {
      monitor.record_answer(peer);
      if (request.peer != peer) return;
      monitor.complete_request(request);
      send_request(peer);
    });
  };
  hedge_request = [&] {
    monitor.cancel_request(request);
    send_request(peer_count++);
  };
  send_request(peer_count++);
  cluster_->run_for(20s);
  EXPECT_LE(peer_count, 10U);
}

TEST_F(StreamTest, SlowFenceDoesNotDelayTheSuspicionOfASilentPeer) {
  start_cluster(1, 0, 2);
  RequestMonitor monitor(cluster_->get_mesh(0).get_scheduler(), [] {});
  monitor.set_initial_timeout(3s);
  monitor.start_request(1);
  cluster_->run_for(300ms);
  EXPECT_TRUE(monitor.get_suspects().contains(1));
}

TEST_F(StreamTest, AutoStreamsATableThatMostNodesUnderestimate) {
  select_auto_mode(wire::FailurePolicy::Abort);
  start_cluster(1);
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, rank % 16 == 0 ? 500'000 : 600);
  run_fence(all_ranks_);
  EXPECT_EQ(select_up_to_date_readers(0).size(), kHolderCount);
  expect_reads(all_ranks_, IndexSet({0, 20}));
}

TEST_F(StreamTest, AutoFailsATablePastTheLimit) {
  select_auto_mode(wire::FailurePolicy::Abort);
  start_cluster(1, 63 * kNodeBytes);
  std::map<Status, uint32_t> outcome_counts;
  for (const Rank rank : all_ranks_.to_vector()) {
    put_value(rank, kNodeBytes);
    cluster_->enter_fence(rank, all_ranks_,
                          [&](Status status, const IndexSet&) { ++outcome_counts[status]; });
  }
  cluster_->run_for(1s);
  EXPECT_THAT(outcome_counts, testing::ElementsAre(std::pair(Status::kLimitExceeded, kNodeCount)));
  run_fence(all_ranks_);
}

TEST_F(StreamTest, ConcurrentFencesThatWaitForSpaceDoNotWaitForEachOther) {
  select_auto_mode(wire::FailurePolicy::Abort);
  for (int offset_ms = 0; offset_ms < 10; ++offset_ms) {
    start_cluster(1, 100 * kNodeBytes, 68);
    for (const Rank rank : all_ranks_.to_vector()) put_value(rank, rank % 8 == 0 ? 1 : kNodeBytes);
    run_fence(IndexSet({2, 68}));
    uint32_t success_count = 0;
    for (const IndexSet& ranks : {IndexSet({0, 67}), IndexSet({1, 68})}) {
      for (const Rank rank : ranks.to_vector()) {
        cluster_->enter_fence(rank, ranks, [&](Status status, const IndexSet&) {
          success_count += status == Status::kOk ? 1 : 0;
        });
      }
      cluster_->run_for(offset_ms * 1ms);
    }
    cluster_->run_for(5s);
    EXPECT_EQ(success_count, 2U * 67) << "offset " << offset_ms << " ms";
  }
}

TEST_F(StreamTest, PutTakesTheSpaceOfAnUnreadTableIfGetsCanBypassTheStore) {
  select_auto_mode(wire::FailurePolicy::Abort);
  run_wireup(1, kNodeCount * (kNodeBytes + 200));
  EXPECT_EQ(cluster_->put_value(0, "large", make_value(0, kNodeBytes)), Status::kOk);
  expect_reads(all_ranks_, all_ranks_);
}

TEST_F(StreamTest, LaterPutsCannotTakeTheSpaceOfAStreamedTable) {
  select_auto_mode(wire::FailurePolicy::Abort);
  run_wireup(1, kNodeCount * (kNodeBytes + 200));
  cluster_->get_job_store(0).disable_bypass();
  EXPECT_EQ(cluster_->put_value(0, "large", make_value(0, kNodeBytes)), Status::kLimitExceeded);
  expect_reads(all_ranks_, all_ranks_);
  EXPECT_EQ(bypass_count_, 0U);
}

TEST_F(StreamTest, StreamsOverSeveralSetsReserveEachBlockOnce) {
  select_auto_mode(wire::FailurePolicy::Abort);
  constexpr size_t kTableBytes = 66 * (kNodeBytes + 200);
  start_cluster(1, 5 * kTableBytes, 66);
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kNodeBytes);
  run_fence(IndexSet({0, 65}));
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kNodeBytes, "second");
  run_fence(IndexSet({1, 66}));
  run_fence(all_ranks_);
  EXPECT_NE(select_up_to_date_readers(1), all_ranks_);

  cluster_->get_job_store(1).disable_bypass();  // so that no put releases a reservation
  put_value(1, 3 * kTableBytes, "large");
  EXPECT_EQ(cluster_->put_value(1, "excess", make_value(0, kNodeBytes)), Status::kLimitExceeded);
  for (const char* key : {"key", "second"}) {
    for (const Rank reader : {0, 1, 2}) {
      for (const Rank owner : all_ranks_.to_vector()) start_read(reader, owner, key);
    }
    EXPECT_EQ(collect_success_count(1s), 3 * all_ranks_.size());
  }
  EXPECT_EQ(bypass_count_, 0U);
}

TEST_F(StreamTest, EnteredNodesPreallocateTheirCopiesAndGetsWhileOthersAreLate) {
  start_cluster(1);
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kNodeBytes);
  for (Rank rank = 1; rank < kNodeCount; ++rank) {
    cluster_->enter_fence(rank, all_ranks_, [](Status, const IndexSet&) {});
  }
  cluster_->run_for(10ms);
  EXPECT_EQ(cluster_->get_preallocation_end_offset(1), 0U) << "a short fence has no idle time";
  cluster_->run_for(100ms);
  const size_t copies_end_offset =
      JobStore::get_fixed_bytes(kNodeCount) + kHolderCount * kNodeBytes;
  EXPECT_GT(cluster_->get_preallocation_end_offset(1), copies_end_offset);
  EXPECT_LT(cluster_->get_preallocation_end_offset(1), copies_end_offset + kSegmentExtentSize);
}

TEST_F(StreamTest, FetchesValuesOfEverySizeAndAbsentKeys) {
  start_cluster(8);
  for (Rank rank = 0; const size_t size : {0, 1, 2048, 20'000, 65'536, 1 << 20}) {
    put_value(rank++, size);
  }
  put_value(3, 100, "second");
  run_fence(all_ranks_);
  expect_reads(all_ranks_, IndexSet({0, 9}));
  expect_reads(all_ranks_, IndexSet({0, 9}), "second");
}

TEST_F(StreamTest, PopularRankIsSentOncePerLink) {
  run_wireup(4, 0, 256);
  cluster_->run_for(50ms);
  take_sent_bytes(256);
  expect_reads(all_ranks_, IndexSet({0, 1}));
  constexpr uint32_t kLinkCount = 16;
  EXPECT_LT(std::ranges::max(take_sent_bytes(256)), (kLinkCount + 1) * kNodeBytes / 4);
}

TEST_F(StreamTest, RelayStoresOnlyTheRecordsThatAreRequestedAgain) {
  nodes_per_machine_ = 4;
  run_wireup(1, 0, 256);
  const IndexSet owners({20, 21});
  const Rank gateway = find_gateway(0);
  const IndexSet first_reader = IndexSet::from_indexes({(gateway + 1) % 4});
  ASSERT_TRUE(cluster_->get_reader(gateway).is_stale(20));
  expect_reads(first_reader, owners);
  EXPECT_FALSE(cluster_->get_reader(gateway).is_stale(20)) << "a reply in several pieces";

  start_cluster(1, 0, 256);
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, 100, "first");
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, 100);
  run_fence(all_ranks_);
  expect_reads(first_reader, owners, "first");
  EXPECT_TRUE(cluster_->get_reader(gateway).is_stale(20));
  expect_reads(IndexSet::from_indexes({(gateway + 2) % 4}), owners);
  EXPECT_FALSE(cluster_->get_reader(gateway).is_stale(20));
}

TEST_F(StreamTest, ConcurrentMissesShareFramesAndASingleReaderWaitsForNoBatch) {
  constexpr uint32_t kLargeNodeCount = 256;
  constexpr uint32_t kReadCount = 8;
  nodes_per_machine_ = 4;
  start_cluster(32, 2'000'000, kLargeNodeCount);  // no node can pull the table
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, 200);
  run_fence(all_ranks_);
  const auto count_frames = [&] {
    uint64_t frame_count = 0;
    for (NodeIndex node = 0; node < kLargeNodeCount; ++node) {
      frame_count += cluster_->get_sent_traffic(node).frame_count;
    }
    return frame_count;
  };
  const uint64_t earlier_frame_count = count_frames();
  std::minstd_rand random(1);
  const auto draw_owner = [&] { return random() % all_ranks_.size(); };
  for (const Rank reader : all_ranks_.to_vector()) {
    start_dependent_reads(reader, kReadCount, draw_owner);
  }
  ASSERT_EQ(collect_success_count(500ms), kReadCount * all_ranks_.size());
  EXPECT_LT(count_frames() - earlier_frame_count, miss_count_ / 3);

  // A miss takes at most 4 frames of about 1 ms. Only the first waits for other readers.
  start_dependent_reads(32, 24, draw_owner);
  EXPECT_EQ(collect_success_count(24 * 4ms + 10ms), 24U);
}

TEST_F(StreamTest, SlowHolderServesFewOfTheGets) {
  constexpr uint32_t kLargeNodeCount = 256;
  constexpr NodeIndex kSlowNode = 100;
  constexpr uint32_t kReadCount = 160;
  start_cluster(32, 1'500'000, kLargeNodeCount);  // no node can pull the table
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, 100);
  run_fence(all_ranks_);
  take_sent_bytes(kLargeNodeCount);
  for (int index = 0; index < 100; ++index) {
    cluster_->get_scheduler().schedule_task(index * 31ms,
                                            [&] { cluster_->pause_node(kSlowNode, 30ms); });
  }
  std::minstd_rand random(1);
  const IndexSet readers =
      IndexSet({84 * 32, 116 * 32}) - IndexSet({kSlowNode * 32, (kSlowNode + 1) * 32});
  for (const Rank reader : readers.to_vector()) {
    start_dependent_reads(reader, kReadCount, [&] { return random() % all_ranks_.size(); });
  }
  ASSERT_EQ(collect_success_count(2s), kReadCount * readers.size());
  const std::vector<uint64_t> sent_bytes = take_sent_bytes(kLargeNodeCount);
  EXPECT_LT(sent_bytes[kSlowNode], sent_bytes[kSlowNode + 1] / 2);
}

TEST_F(StreamTest, NodeDoesNotBypassAGatewayThatWaitsForAHolder) {
  nodes_per_machine_ = 4;
  run_wireup(1, 0, 256);
  constexpr Rank kOwner = 20;
  for (const NodeIndex node : select_up_to_date_readers(kOwner).to_vector()) {
    cluster_->pause_node(node, 600ms);
  }
  const NodeIndex reader = (find_gateway(0) + 1) % 4;
  const uint64_t earlier_bytes = cluster_->get_sent_traffic(reader).remote_byte_count;
  start_read(reader, kOwner);
  EXPECT_EQ(collect_success_count(650ms), 1U);
  EXPECT_EQ(cluster_->get_sent_traffic(reader).remote_byte_count, earlier_bytes);
}

TEST_F(StreamTest, GroupFailsOverToOneOfItsNodesAndThenToTheBackup) {
  constexpr uint32_t kGroupSize = 8;
  constexpr uint32_t kLargeNodeCount = kGroupSize * kNodeCount;
  nodes_per_machine_ = kGroupSize;
  for (const uint32_t paused_count : {1, 2}) {
    start_cluster(1, 0, kLargeNodeCount);
    for (const Rank rank : all_ranks_.to_vector()) put_value(rank, 100);
    run_fence(all_ranks_);
    cluster_->run_for(500ms);
    std::map<NodeIndex, uint64_t> earlier_bytes;  // by reader
    std::minstd_rand random(1);
    for (uint32_t index = 0; index < kGroupSize; ++index) {
      const NodeIndex node = (find_gateway(0) + index) % kGroupSize;
      if (index < paused_count) {
        cluster_->pause_node(node, 3s);
        continue;
      }
      earlier_bytes[node] = cluster_->get_sent_traffic(node).remote_byte_count;
      start_read(node, find_gateway(0));
      start_dependent_reads(node, 8, [&] { return random() % kLargeNodeCount; });
    }
    EXPECT_EQ(collect_success_count(1s), 9 * earlier_bytes.size());
    const auto has_remote_link = [&](const auto& entry) {
      return cluster_->get_sent_traffic(entry.first).remote_byte_count > entry.second;
    };
    EXPECT_EQ(std::ranges::count_if(earlier_bytes, has_remote_link), paused_count == 1 ? 1 : 0);
  }
}

TEST_F(StreamTest, OneBusyReaderRarelyWaits) {
  run_wireup(64);
  EXPECT_LT(count_sequential_misses(0), all_ranks_.size() / 64);
  // The other nodes have not pulled the table for it.
  EXPECT_EQ(select_up_to_date_readers(64).size(), 64 * (kHolderCount + 1));
}

TEST_F(StreamTest, ReadAheadPassesThroughGateways) {
  nodes_per_machine_ = 2;
  run_wireup(32, 0, 2 * kNodeCount);
  const TimePoint start_time = cluster_->get_scheduler().get_time();
  EXPECT_LT(count_sequential_misses(32 * (1 - find_gateway(0, 32))), all_ranks_.size() / 32);
  EXPECT_LT(cluster_->get_scheduler().get_time() - start_time, 900ms);
}

TEST_F(StreamTest, DenseReadersReceiveTheTableAboutOnce) {
  constexpr uint32_t kRanksPerNode = 64;
  run_wireup(kRanksPerNode);
  take_sent_bytes();
  for (uint32_t offset = 0; offset < kNodeCount; ++offset) {
    for (const Rank reader : all_ranks_.to_vector()) {
      start_read(reader, reader % kRanksPerNode * kNodeCount + offset);
    }
    for (int step = 0; step < 1000 && read_counts_[Status::kOk] < all_ranks_.size(); ++step) {
      cluster_->run_for(1ms);
    }
    ASSERT_EQ(collect_success_count(0ms), all_ranks_.size());
  }
  uint64_t total_bytes = 0;
  for (const uint64_t byte_count : take_sent_bytes()) total_bytes += byte_count;
  const size_t missing_bytes = (kNodeCount - kHolderCount) * kNodeBytes;
  // The first three of a scan's 64 values arrive twice. The rest is headers and offers.
  EXPECT_LT(total_bytes / kNodeCount, missing_bytes * 109 / 100);
}

TEST_F(StreamTest, TableEntersEachMachineAboutOnceAfterADeath) {
  constexpr uint32_t kRanksPerNode = 64;
  nodes_per_machine_ = 8;
  run_wireup(kRanksPerNode);
  const auto count_remote_bytes = [this] {
    uint64_t byte_count = 0;
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      byte_count += cluster_->get_sent_traffic(node).remote_byte_count;
    }
    return byte_count;
  };
  // A whole machine, and a node of another, which renumbers that machine's gateways.
  const IndexSet dead_nodes({8, 17});
  for (const NodeIndex node : dead_nodes.to_vector()) cluster_->silence_node(node);
  cluster_->declare_dead(dead_nodes);
  cluster_->run_for(500ms);
  const IndexSet readers = all_ranks_ - IndexSet({8 * kRanksPerNode, 17 * kRanksPerNode});
  const uint64_t earlier_bytes = count_remote_bytes();
  for (uint32_t offset = 0; offset < kNodeCount; ++offset) {
    for (const Rank reader : readers.to_vector()) {
      start_read(reader, reader % kRanksPerNode * kNodeCount + offset);
    }
    for (int step = 0; step < 1000 && read_counts_[Status::kOk] < readers.size(); ++step) {
      cluster_->run_for(1ms);
    }
    ASSERT_EQ(collect_success_count(0ms), readers.size());
  }
  constexpr uint64_t kLiveMachineCount = 7;
  EXPECT_LT(count_remote_bytes() - earlier_bytes, kLiveMachineCount * kNodeCount * kNodeBytes);
}

TEST_F(StreamTest, SmallContributionsAreStreamedToo) {
  start_cluster(1);
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, 20'000);
  run_fence(all_ranks_);
  cluster_->run_for(500ms);
  EXPECT_EQ(select_up_to_date_readers(0).size(), kHolderCount);
  expect_reads(all_ranks_, IndexSet({0, 4}));
}

TEST_F(StreamTest, LaterSmallFenceCostsABarrierAndItsValuesAreNotOverwritten) {
  run_wireup(2);
  cluster_->run_for(50ms);
  take_sent_bytes();
  put_value(0, 8);
  run_fence(all_ranks_);
  EXPECT_LT(std::ranges::max(take_sent_bytes()), 8000U);
  expect_reads(IndexSet({0, 60}), IndexSet({0, 2}));
  cluster_->run_for(3s);
  expect_reads(all_ranks_, IndexSet({0, 2}));
}

TEST_F(StreamTest, OverlappingStreamsGiveTheLatestValues) {
  start_cluster(1, 0, 24);
  for (uint32_t round = 0; round < 2 * StreamTable::kMaxStreamCount; ++round) {
    put_value(10, kNodeBytes, std::to_string(round % 3));
    run_fence(IndexSet({round % 4, 21 + round % 4}));
    EXPECT_LE(cluster_->get_participant(10).get_record_count(), StreamTable::kMaxStreamCount + 4);
  }
  run_fence(all_ranks_);
  for (const char* key : {"0", "1", "2"}) expect_reads(all_ranks_, IndexSet({10, 11}), key);
}

// The nodes that still run read 20 random ranks each, one at a time.
TEST_F(StreamTest, GetsAvoidSilentNodesWithinASecond) {
  constexpr uint32_t kLargeNodeCount = 320;
  for (const uint32_t nodes_per_machine : {1, 8}) {
    for (const bool is_machine_frozen : {false, true}) {
      nodes_per_machine_ = nodes_per_machine;
      start_cluster(1, 0, kLargeNodeCount);
      for (const Rank rank : all_ranks_.to_vector()) put_value(rank, 100);
      run_fence(all_ranks_);
      std::minstd_rand random(nodes_per_machine);
      IndexSet silent_nodes({80, 80 + nodes_per_machine});
      while (!is_machine_frozen && silent_nodes.size() < kLargeNodeCount / 20) {
        silent_nodes.insert(random() % kLargeNodeCount);
      }
      for (const NodeIndex node : silent_nodes.to_vector()) cluster_->silence_node(node);
      const IndexSet readers = all_ranks_ - silent_nodes;
      for (const Rank reader : readers.to_vector()) {
        start_dependent_reads(reader, 20, [&] { return random() % kLargeNodeCount; });
      }
      EXPECT_EQ(collect_success_count(1s), 20 * readers.size())
          << nodes_per_machine << " nodes per machine, frozen " << is_machine_frozen;
    }
  }
}

TEST_F(StreamTest, ScanAvoidsSilentNodes) {
  nodes_per_machine_ = 2;
  run_wireup(16, 0, 256);
  for (const NodeIndex node : {2U, 3U, find_gateway(4, 16) ^ 1}) cluster_->silence_node(node);
  Rank owner = 0;
  start_dependent_reads(16, all_ranks_.size(), [&] { return owner++; });
  EXPECT_EQ(collect_success_count(2s), all_ranks_.size());
}

TEST_F(StreamTest, ScanAtAnyStrideTakesFewRoundTrips) {
  for (const int stride : {-1, 7, 64, -65}) {
    run_wireup(64);
    int owner = stride < 0 ? 4095 : 0;
    start_dependent_reads(2048, 60, [&] { return std::exchange(owner, owner + stride); });
    EXPECT_EQ(collect_success_count(), 60U);
    EXPECT_LE(std::exchange(miss_count_, 0), 16U) << "stride " << stride;
  }
}

TEST_F(StreamTest, PrefetchLoadsOnlyWhatItNames) {
  run_wireup(64);
  const IndexSet owners = IndexSet({64, 100}) | IndexSet::from_indexes({130, 650, 4000});
  cluster_->get_participant(0).prefetch_ranks(FenceCluster::kJobId, owners);
  cluster_->run_for(50ms);
  expect_reads(IndexSet({0, 1}), owners);
  EXPECT_EQ(miss_count_, 0U);
  EXPECT_TRUE(cluster_->get_reader(0).is_stale(131));
}

TEST_F(StreamTest, RandomReaderPullsTheTableForItsNodeAlone) {
  run_wireup(64);
  std::minstd_rand random(1);
  start_dependent_reads(0, 4000, [&] { return random() % all_ranks_.size(); });
  EXPECT_EQ(collect_success_count(800ms), 4000U);
  EXPECT_LT(miss_count_, 100U);
  EXPECT_EQ(select_up_to_date_readers(64).size(), 64 * (kHolderCount + 1));
}

TEST_F(StreamTest, JobWithFatalDeathsNeedsNoBackup) {
  start_cluster(1);
  for (const Rank rank : all_ranks_.to_vector()) {
    cluster_->get_participant(rank).skip_background(FenceCluster::kJobId);
    put_value(rank, kNodeBytes);
  }
  run_fence(all_ranks_);
  EXPECT_EQ(cluster_->get_backup().get_server().get_stored_bytes(), 0U);
  EXPECT_EQ(select_up_to_date_readers(0).size(), kHolderCount);
  expect_reads(all_ranks_, IndexSet({0, 4}));
}

TEST_F(StreamTest, FetchIsReroutedWhenItsRelayOrHolderDies) {
  run_wireup(1);
  const IndexSet failed_nodes =
      (select_up_to_date_readers(0) - IndexSet({8, 9})) | IndexSet({30, 40});
  for (const NodeIndex node : failed_nodes.to_vector()) cluster_->silence_node(node);
  for (const Rank reader : (all_ranks_ - failed_nodes).to_vector()) start_read(reader, 0);
  cluster_->run_for(100ms);
  kill_nodes(failed_nodes);
  EXPECT_EQ(collect_success_count(), all_ranks_.size());
  cluster_->run_for(5s);
  EXPECT_EQ(cluster_->get_max_record_count(), 2U) << "the set's sequence number and the stream";
}

TEST_F(StreamTest, FetchIsReroutedWhenGatewaysDie) {
  nodes_per_machine_ = 2;
  start_cluster(1, 0, 800);  // with two hops between machines
  for (const Rank owner : {0, 1, 2}) put_value(owner, 12'000);
  run_fence(all_ranks_);
  IndexSet failed_nodes;
  for (NodeIndex node = 0; node < all_ranks_.size(); node += 14) {
    failed_nodes.insert(find_gateway(node));
  }
  for (const NodeIndex node : failed_nodes.to_vector()) cluster_->silence_node(node);
  for (const Rank reader : (all_ranks_ - failed_nodes).to_vector()) {
    for (const Rank owner : {0, 1, 2}) start_read(reader, owner);
  }
  cluster_->run_for(100ms);
  EXPECT_LT(read_counts_[Status::kOk], 3 * (all_ranks_ - failed_nodes).size());
  kill_nodes(failed_nodes);
  EXPECT_EQ(collect_success_count(), 3 * all_ranks_.size());
}

TEST_F(StreamTest, TableIsReadableOnANodeWhoseGraphNeighboursHaveAllDied) {
  // With no delay, the deaths race with the fence's decision.
  for (const Duration delay : {0ms, 500ms}) {
    start_cluster(1);
    for (const Rank rank : all_ranks_.to_vector()) {
      put_value(rank, kNodeBytes);
      cluster_->enter_fence(rank, all_ranks_,
                            [](Status status, const IndexSet&) { EXPECT_EQ(status, Status::kOk); });
    }
    for (int step = 0; step < 10'000 && cluster_->get_phases().size() < 2; ++step) {
      cluster_->run_for(50us);
    }
    cluster_->run_for(delay);
    const TransferGraph graph(cluster_->get_mesh(kRootNode).get_node_table(), all_ranks_, 1);
    IndexSet neighbours;
    for (const NodeIndex node : graph.get_neighbours()) neighbours.insert(node);
    // Node 0 would have relayed the decision to node 1, which now gets the view first.
    ASSERT_TRUE(neighbours.contains(cluster_->get_mesh(1).get_control_parent()));
    kill_nodes(neighbours);
    cluster_->run_for(100ms);
    expect_reads(IndexSet({1, 2}), IndexSet({0, kNodeCount}));
  }
}

// No death is declared, so the survivors avoid the silent nodes by themselves.
TEST_F(StreamTest, SurvivorsOfAMassFailureReadEveryValue) {
  constexpr uint32_t kLargeNodeCount = 256;
  constexpr uint32_t kRanksPerNode = 2;
  constexpr uint32_t kRankCount = kLargeNodeCount * kRanksPerNode;
  const std::vector<std::function<bool(NodeIndex)>> failure_patterns{
      [](NodeIndex node) { return node / (kLargeNodeCount / 4) == 1; },
      [](NodeIndex node) { return node % 4 == 0; },
      [](NodeIndex node) { return std::minstd_rand(node * node + 1)() / 7 % 4 != 0; },
      [](NodeIndex node) { return node != 77; }};
  for (size_t index = 0; index < 2 * failure_patterns.size(); ++index) {
    nodes_per_machine_ = index % 2 == 0 ? 1 : 8;
    start_cluster(kRanksPerNode, 0, kLargeNodeCount);
    for (const Rank rank : all_ranks_.to_vector()) put_value(rank, 200);
    run_fence(all_ranks_);
    uint32_t reader_count = 0;
    for (NodeIndex node = 0; node < kLargeNodeCount; ++node) {
      if (failure_patterns[index / 2](node)) cluster_->silence_node(node);
    }
    for (NodeIndex node = 0; node < kLargeNodeCount; ++node) {
      if (cluster_->is_silent(node)) continue;
      ++reader_count;
      // A permutation without a constant stride.
      const auto step = std::make_shared<uint32_t>(0);
      start_dependent_reads(node * kRanksPerNode, kRankCount, [=] {
        const uint32_t count = (*step)++;
        return (node + count * (count + 1) / 2) % kRankCount;
      });
    }
    EXPECT_EQ(collect_success_count(10s), reader_count * kRankCount) << "case " << index;
    EXPECT_THAT(cluster_->get_abort_reasons(), testing::IsEmpty());
  }
}

TEST_F(StreamTest, OtherNodesServeTheGetsWhileAQuarterIsSilent) {
  constexpr uint32_t kLargeNodeCount = 256;
  constexpr uint32_t kRanksPerNode = 16;
  constexpr uint32_t kReadCount = 8;
  constexpr size_t kValueSize = 200;
  start_cluster(kRanksPerNode, 0, kLargeNodeCount);
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kValueSize);
  run_fence(all_ranks_, 2s);
  const uint64_t earlier_bytes = cluster_->get_backup().get_sent_bytes();
  std::minstd_rand random(1);
  uint32_t read_count = 0;
  for (NodeIndex node = 0; node < kLargeNodeCount; ++node) {
    if (random() / 7 % 4 == 0) cluster_->silence_node(node);
  }
  for (const Rank reader : all_ranks_.to_vector()) {
    if (cluster_->is_silent(reader / kRanksPerNode)) continue;
    start_dependent_reads(reader, kReadCount, [&] { return random() % all_ranks_.size(); });
    read_count += kReadCount;
  }
  EXPECT_EQ(collect_success_count(2s), read_count);
  EXPECT_LT(cluster_->get_backup().get_sent_bytes() - earlier_bytes, read_count * kValueSize / 10);
}

TEST_F(StreamTest, BackupServesTheValuesOfDeadHolders) {
  for (const size_t store_limit_bytes : {size_t{0}, 30 * kNodeBytes}) {
    run_wireup(1, store_limit_bytes);
    kill_nodes(select_up_to_date_readers(0));
    expect_reads(all_ranks_, IndexSet({0, 8}));
    EXPECT_THAT(cluster_->get_abort_reasons(), testing::IsEmpty());
  }
}

TEST_F(StreamTest, LossOfTheHoldersAndTheBackupEndsTheJobBeforeAGetFails) {
  run_wireup(1);
  kill_nodes(select_up_to_date_readers(0));
  cluster_->get_backup().set_silent(true);
  start_read(1, 0);
  cluster_->run_for(BackupClient::kSilenceTimeout + 200ms);
  EXPECT_THAT(cluster_->get_abort_reasons(),
              testing::ElementsAre(testing::HasSubstr("values of node 0")));
  EXPECT_THAT(read_counts_, testing::IsEmpty());
}

TEST_F(StreamTest, FetchedValuesDoNotCountAgainstALaterFence) {
  select_auto_mode(wire::FailurePolicy::Abort);
  run_wireup(1, 2 * kNodeCount * (kNodeBytes + 200));
  expect_reads(all_ranks_, IndexSet({0, 8}));
  for (const Rank owner : all_ranks_.to_vector()) start_read(0, owner);
  EXPECT_EQ(collect_success_count(1s), kNodeCount);
  for (const Rank rank : all_ranks_.to_vector()) put_value(rank, kNodeBytes, "second");
  run_fence(all_ranks_);
  expect_reads(all_ranks_, all_ranks_, "second");
  EXPECT_EQ(bypass_count_, 0U);
}

// The early copies, pushes and pulls of the first fence reach every store.
TEST_F(StreamTest, RefusedFenceLeavesTheWholeLimitToLaterOnes) {
  constexpr size_t kLimitBytes = kNodeCount * (kNodeBytes + 200);
  for (const auto policy : {wire::FailurePolicy::Abort, wire::FailurePolicy::Continue}) {
    for (const size_t refused_bytes : {5'000, 15'000, 60'000}) {
      select_auto_mode(policy);
      start_cluster(1, kLimitBytes + refused_bytes);
      uint32_t refusal_count = 0;
      const auto enter_fence = [&](Rank rank) {
        cluster_->enter_fence(rank, all_ranks_, [&](Status status, const IndexSet&) {
          refusal_count += status == Status::kLimitExceeded ? 1 : 0;
        });
      };
      const IndexSet late_ranks({0, 3});
      const IndexSet ranks = all_ranks_ - late_ranks;
      for (const Rank rank : ranks.to_vector()) {
        put_value(rank, refused_bytes, "refused");
        enter_fence(rank);
      }
      for (const Rank rank : late_ranks.to_vector()) {
        cluster_->run_for(1s);
        put_value(rank, kLimitBytes * 2 / 5, "refused");
        enter_fence(rank);
      }
      cluster_->run_for(1s);
      ASSERT_EQ(refusal_count, kNodeCount);
      for (const Rank rank : ranks.to_vector()) put_value(rank, kLimitBytes / ranks.size() - 200);
      run_fence(ranks);
    }
  }
}

TEST_F(StreamTest, TableThatBarelyFitsIsReadableEverywhere) {
  run_wireup(1, kNodeCount * (kNodeBytes + 200));
  expect_reads(all_ranks_, all_ranks_);
  EXPECT_EQ(bypass_count_, 0U);
}

TEST_F(StreamTest, TablePastTheLimitIsReadable) {
  run_wireup(1, 30 * kNodeBytes);
  cluster_->run_for(3s);
  expect_reads(all_ranks_, IndexSet({0, 12}));
  for (Rank owner = 0; owner < kNodeCount; ++owner) start_read(0, owner);
  EXPECT_EQ(collect_success_count(), kNodeCount);
  EXPECT_LE(cluster_->get_reserved_bytes(0), 30 * kNodeBytes);
  run_fence(all_ranks_);
}

TEST_F(StreamTest, PrefetchPastTheLimitLeavesHalfOfTheOverflowToGets) {
  overflow_bytes_ = 20 * kNodeBytes;
  run_wireup(1, 20 * kNodeBytes);
  cluster_->get_participant(0).prefetch_ranks(FenceCluster::kJobId, all_ranks_);
  cluster_->run_for(1s);
  std::vector<Rank> owners = all_ranks_.to_vector();
  std::erase_if(owners, [&](Rank owner) { return !cluster_->get_reader(0).is_stale(owner); });
  EXPECT_LT(owners.size(), kNodeCount - kHolderCount);
  ASSERT_GE(owners.size(), 10U);
  for (const Rank owner : std::span(owners).first(10)) start_read(0, owner);
  EXPECT_EQ(collect_success_count(), 10U);
  EXPECT_EQ(bypass_count_, 0U);
}

TEST_F(StreamTest, OneNodeCanMakeTheFenceCollect) {
  start_cluster(1);
  cluster_->get_participant(7).disable_streaming(FenceCluster::kJobId);
  put_value(0, kNodeBytes);
  run_fence(all_ranks_);
  EXPECT_EQ(select_up_to_date_readers(0), all_ranks_);
}

}  // namespace
}  // namespace banyan::test
