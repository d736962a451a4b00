// The records of a resident tree, through its log, across views and roots.
#include <gtest/gtest.h>

#include "core/control/control_tree.hpp"
#include "core/control/shutdown.hpp"
#include "support/simulated_mesh.hpp"
#include "wire/launcher_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// Any table serves as a record; `rank` carries its version.
using Value = wire::RankOutputT;
using Versions = std::map<std::string, uint32_t>;

constexpr uint32_t kNodeCount = 15;

class ReplicatedLogTest : public testing::TestWithParam<uint32_t> {
 public:
  explicit ReplicatedLogTest(uint32_t radix = 2 + GetParam() % 3, uint32_t seed = GetParam(),
                             uint32_t joining_node_count = 0)
      : random(seed),
        cluster({.node_count = kNodeCount,
                 .radix = radix,
                 .seed = seed,
                 .is_resident = true,
                 .joining_node_count = joining_node_count}) {
    roots.emplace_back(cluster.get_mesh(kRootNode));
    for (NodeIndex node = 0; node < kNodeCount; ++node) nodes.emplace_back(cluster.get_mesh(node));
  }

  RecordStore& get_records() { return roots.back().records; }
  void run_for(Duration duration) { cluster.get_scheduler().run_for(duration); }

  // The payload is incompressible.
  void set_record(const std::string& key, uint32_t version, size_t size_bytes) {
    std::vector<uint8_t> payload(size_bytes);
    std::ranges::generate(payload, std::ref(random));
    get_records().set_record(key, make_frame(Value{.rank = version}, Bytes::move_from(payload)));
  }

  Versions get_versions() {
    Versions versions;
    for (const auto& [key, record] : get_records().get_records()) {
      versions[key] = unpack_header<Value>(record.frame).value().rank;
    }
    return versions;
  }

  void replace_root(std::function<void()> on_restored = [] {}) {
    is_serving = false;
    roots.emplace_back(cluster.replace_root()).recover_state(std::move(on_restored), [this] {
      is_serving = true;
    });
    cluster.publish_successor();
  }

  static size_t get_log_bytes(const ControlTree& tree) {
    size_t byte_count = 0;
    for (const LogSegment& segment : tree.records.get_log().get_segments()) {
      byte_count += segment.header.content_size;
    }
    return byte_count;
  }

  uint64_t get_total_traffic() {
    uint64_t byte_count = 0;
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      byte_count += cluster.get_sent_traffic(node).byte_count;
    }
    return byte_count;
  }

  std::minstd_rand random;
  test::SimulatedMeshCluster cluster;
  std::deque<ControlTree> roots;
  std::deque<ControlTree> nodes;
  bool is_serving = true;
};

// Roots are lost at any time, also during their recovery, and with up to half of the nodes paused.
TEST_P(ReplicatedLogTest, EveryRootContinuesFromACommittedOrLaterState) {
  const std::string version_key = "version";
  // By version, with the version that each state has continued.
  std::map<uint32_t, std::pair<Versions, uint32_t>> states{{0, {}}};
  uint32_t committed_version = 0;
  uint32_t restored_count = 0;
  const auto check_state = [&] {
    ++restored_count;
    const Versions versions = get_versions();
    uint32_t version = versions.empty() ? 0 : versions.at(version_key);
    EXPECT_EQ(versions, states.at(version).first);
    while (version > committed_version) version = states.at(version).second;
    EXPECT_EQ(version, committed_version);
  };
  uint32_t dead_count = 0;
  for (uint32_t version = 1; version < 1000; ++version) {
    if (is_serving) {
      const uint32_t previous_version = get_versions()[version_key];
      const std::string key = std::to_string(random() % (1 + GetParam() % 8));
      const size_t size_bytes = random() % (random() % 20 == 0 ? 400'000 : 20'000);
      random() % 4 == 0 ? get_records().erase_record(key) : set_record(key, version, size_bytes);
      set_record(version_key, version, 0);
      states[version] = {get_versions(), previous_version};
      roots.back().announcer.run_after_commit([&, version] { committed_version = version; });
    }
    const NodeIndex node = random() % kNodeCount;
    if (random() % 20 == 0) cluster.pause_node(node, 1ms * (random() % 200));
    if (random() % 30 == 0) cluster.set_bypassed_nodes(IndexSet({node, kNodeCount}));
    if (random() % 200 == 0 && ++dead_count <= kNodeCount / 4) {
      cluster.silence_node(node);
      cluster.get_scheduler().schedule_task(
          50ms, [this, node] { cluster.declare_dead(IndexSet::from_indexes({node})); });
    }
    if (random() % 40 == 0) replace_root(check_state);
    run_for(2ms);
  }
  run_for(2s);
  replace_root(check_state);
  run_for(2s);
  EXPECT_TRUE(is_serving);
  EXPECT_GT(restored_count, 1);
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    if (cluster.is_silent(node)) continue;
    EXPECT_EQ(nodes[node].records.get_log().get_summary(), get_records().get_log().get_summary());
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, ReplicatedLogTest, testing::Range(0U, 40U));

// The lowest 7 nodes lag, so only the other 8 hold a committed record. The root declares 7 of those
// dead, and is lost before the lagging nodes have the record.
class LaggingNodesTest : public ReplicatedLogTest {
 public:
  static constexpr NodeIndex kLastHolder = 7;

  LaggingNodesTest() : ReplicatedLogTest(/*radix=*/kNodeCount, /*seed=*/1) {
    for (ControlTree& node : nodes) add_shutdown(node.mesh);
    set_record("job", 1, 0);
    run_for(1s);
    for (NodeIndex node = 0; node < kLastHolder; ++node) cluster.pause_node(node, 2s);
  }

  void SetUp() override {
    set_record("job", 2, 2 * LogReplicator::kWindowBytes);
    const BatchNumber batch = get_records().request_commit();
    run_for(100ms);
    ASSERT_TRUE(get_records().is_committed(batch));
    lose_nodes(IndexSet({kLastHolder + 1, kNodeCount}));
  }

  void lose_nodes(const IndexSet& lost_nodes) {
    for (const NodeIndex node : lost_nodes.to_vector()) cluster.silence_node(node);
    cluster.declare_dead(lost_nodes);
  }

  void start_successor() {
    replace_root();
    add_shutdown(roots.back().mesh);
    run_for(3s);
  }

  void add_shutdown(Mesh& mesh) {
    shutdowns.emplace_back(
        mesh, Shutdown::Callbacks{.on_stopping = [] {}, .on_stopped = [this] { ++stopped_count; }});
  }

  std::deque<Shutdown> shutdowns;
  uint32_t stopped_count = 0;
};

TEST_F(LaggingNodesTest, OneHolderSuffices) {
  start_successor();
  EXPECT_EQ(get_versions(), (Versions{{"job", 2}}));
  EXPECT_EQ(stopped_count, 0);
}

TEST_F(LaggingNodesTest, TreeEndsInsteadOfContinuingFromAnOlderLog) {
  cluster.silence_node(kLastHolder);
  start_successor();
  EXPECT_EQ(stopped_count, 0) << "the last holder may still answer";
  lose_nodes(IndexSet::from_indexes({kLastHolder}));
  run_for(1s);
  EXPECT_FALSE(is_serving);
  EXPECT_EQ(stopped_count, kLastHolder + 1) << "the lagging nodes and the root";
}

TEST_F(LaggingNodesTest, NodesThatHaveCaughtUpSuffice) {
  run_for(3s);
  cluster.silence_node(kLastHolder);
  start_successor();
  EXPECT_EQ(get_versions(), (Versions{{"job", 2}}));
  EXPECT_EQ(stopped_count, 0);
}

// A tree of 3 voters has just promoted 12 nodes. Two of the 3 are paused: they are a majority of
// the last committed batch's voters, so a new root could continue from their logs alone.
class PromotionTest : public ReplicatedLogTest {
 public:
  PromotionTest() : ReplicatedLogTest(/*radix=*/kNodeCount, /*seed=*/1, /*joining_node_count=*/12) {
    set_record("job", 1, 0);
    run_for(1s);
    cluster.promote_nodes();
    run_for(1s);
    pause_earlier_majority();
  }

  void pause_earlier_majority() {
    for (const NodeIndex node : {1, 2}) cluster.pause_node(node, 3s);
  }

  BatchNumber write_job(uint32_t version) {
    set_record("job", version, 0);
    const BatchNumber batch = get_records().request_commit();
    run_for(1s);
    return batch;
  }
};

TEST_F(PromotionTest, OnlyTheFirstCommitNeedsAQuorumOfTheEarlierVoters) {
  const BatchNumber batch = write_job(2);
  EXPECT_FALSE(get_records().is_committed(batch));
  run_for(3s);
  EXPECT_TRUE(get_records().is_committed(batch));
  pause_earlier_majority();
  const BatchNumber next_batch = write_job(3);
  EXPECT_TRUE(get_records().is_committed(next_batch));
}

TEST_F(PromotionTest, ANewRootThatAdoptsThatBatchNeedsThatQuorumToo) {
  write_job(2);
  replace_root();
  run_for(1s);
  ASSERT_EQ(get_versions(), (Versions{{"job", 2}}));
  const BatchNumber batch = get_records().request_commit();
  EXPECT_FALSE(get_records().is_committed(batch));
  run_for(2s);
  EXPECT_TRUE(get_records().is_committed(batch));
}

class GroupCommitTest : public ReplicatedLogTest {
 public:
  GroupCommitTest() : ReplicatedLogTest(/*radix=*/kNodeCount, /*seed=*/1) { run_for(1s); }

  // Returns once a commit of update_count updates, which takes about 10 ms, has ended.
  void commit_updates(uint32_t update_count) {
    for (uint32_t index = 0; index < update_count; ++index) set_record(std::to_string(index), 1, 0);
    for (NodeIndex node = 0; node < kNodeCount; ++node) cluster.pause_node(node, 10ms);
    const BatchNumber batch = get_records().request_commit();
    while (!get_records().is_committed(batch)) run_for(100us);
  }

  Duration measure_announcement(Durability durability) {
    const TimePoint start_time = cluster.get_scheduler().get_time();
    roots.back().announcer.announce_frame(IndexSet({0, 1}), make_frame(Value{}), durability);
    const BatchNumber batch = get_records().request_commit();
    while (!get_records().is_committed(batch)) run_for(100us);
    return cluster.get_scheduler().get_time() - start_time;
  }
};

TEST_F(GroupCommitTest, OnlyABatchAfterAWidelySharedCommitWaits) {
  commit_updates(10);
  EXPECT_LT(measure_announcement(Durability::kDurableInGroupCommit), 5ms);
  commit_updates(200);
  const Duration duration = measure_announcement(Durability::kDurableInGroupCommit);
  EXPECT_GT(duration, 40ms);
  EXPECT_LT(duration, 55ms);
}

TEST_F(GroupCommitTest, DeathsAndOtherDurableAnnouncementsDoNotWait) {
  commit_updates(200);
  EXPECT_LT(measure_announcement(Durability::kDurable), 5ms);
  commit_updates(200);
  cluster.declare_dead(IndexSet({3, 4}));
  EXPECT_LT(measure_announcement(Durability::kDurableInGroupCommit), 30ms);
}

TEST_F(GroupCommitTest, ARecordThatResemblesThoseOfEarlierBatchesCostsFewBytes) {
  std::vector<uint8_t> payload(4096);
  std::ranges::generate(payload, std::ref(random));
  for (const char* key : {"first", "second"}) {
    get_records().set_record(key, make_frame(Value{}, Bytes::copy_from(payload)));
    run_for(1s);
  }
  EXPECT_LT(nodes.back().records.get_log().get_segments().back().payload.size(), 100);
}

// 16 MiB of records, on a tree in which every node is a child of the root.
class LargeLogTest : public ReplicatedLogTest {
 public:
  static constexpr uint32_t kRecordCount = 256;
  static constexpr size_t kRecordBytes = size_t{64} << 10;
  static constexpr size_t kTotalBytes = kRecordCount * kRecordBytes;

  LargeLogTest() : ReplicatedLogTest(/*radix=*/kNodeCount, /*seed=*/1) { write_records(); }

  void write_records() {
    for (uint32_t index = 0; index < kRecordCount; ++index) {
      set_record(std::to_string(index), index, kRecordBytes);
      run_for(2ms);
    }
    run_for(1s);
  }

  // Returns once the new root has received a part of the log.
  void start_recovery() {
    const uint64_t byte_count = get_total_traffic();
    replace_root();
    while (get_total_traffic() < byte_count + kTotalBytes / 4) run_for(1ms);
    ASSERT_FALSE(is_serving);
  }
};

TEST_F(LargeLogTest, ViewsAndNewRootsResendAtMostOneBatch) {
  const uint64_t byte_count = cluster.get_sent_traffic(kRootNode).byte_count;
  cluster.declare_dead(IndexSet({3, 4}));
  run_for(1s);
  EXPECT_LT(cluster.get_sent_traffic(kRootNode).byte_count - byte_count, kRecordBytes);
  replace_root();
  run_for(1s);
  EXPECT_EQ(get_records().get_records().size(), kRecordCount);
  EXPECT_LT(cluster.get_sent_traffic(kRootNode).byte_count, kRecordBytes);
}

TEST_F(LargeLogTest, APausedNodeCostsOneWindowAndThenReceivesASnapshot) {
  constexpr NodeIndex kPausedNode = 0;
  constexpr uint32_t kRewriteCount = 4;
  cluster.pause_node(kPausedNode, 10s);
  for (uint32_t count = 0; count < kRewriteCount; ++count) write_records();
  EXPECT_LT(get_log_bytes(roots.back()), 3 * kTotalBytes);
  EXPECT_LT(get_log_bytes(nodes.back()), 3 * kTotalBytes);
  const uint64_t byte_count = cluster.get_sent_traffic(kRootNode).byte_count;
  run_for(10s);
  const uint64_t sent_bytes = cluster.get_sent_traffic(kRootNode).byte_count - byte_count;
  EXPECT_NEAR(sent_bytes, get_log_bytes(roots.back()), 0.02 * kTotalBytes);
  EXPECT_EQ(nodes[kPausedNode].records.get_log().get_summary(),
            get_records().get_log().get_summary());
}

TEST_F(LargeLogTest, UnchangedRecordsDoNotKeepTheLogFromShrinking) {
  for (uint32_t index = 1; index < kRecordCount; ++index) {
    get_records().erase_record(std::to_string(index));
  }
  for (uint32_t version = 0; version < 100; ++version) {
    set_record("other", version, kRecordBytes);
    run_for(200ms);
  }
  EXPECT_LT(get_log_bytes(nodes.back()), 2 * RecordStore::kLogSlackBytes + 4 * kRecordBytes);
  const Duration age = get_records().get_age("0");
  replace_root();
  run_for(1s);
  EXPECT_NEAR(get_records().get_age("0") / 1ms, (age + 1s) / 1ms, 10);
}

TEST_F(LargeLogTest, SlowNodesTogetherSendLessThanTwoCopies) {
  const uint64_t byte_count = get_total_traffic();
  start_recovery();
  for (NodeIndex node = 0; node < kNodeCount; ++node) cluster.pause_node(node, 1s);
  run_for(2s);
  EXPECT_EQ(get_records().get_records().size(), kRecordCount);
  EXPECT_LT(get_total_traffic() - byte_count, 2 * kTotalBytes);
}

TEST_F(LargeLogTest, AnotherNodeContinuesForASilentOne) {
  start_recovery();
  for (NodeIndex node = 0; node < kNodeCount; ++node) {
    if (cluster.get_sent_traffic(node).byte_count > kTotalBytes / 8) cluster.silence_node(node);
  }
  run_for(200ms);
  EXPECT_EQ(get_records().get_records().size(), kRecordCount);
}

}  // namespace
}  // namespace banyan
