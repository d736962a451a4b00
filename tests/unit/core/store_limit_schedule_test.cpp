// Random puts, subset fences, gets and deaths on stores that fill up, in every --fence-data mode.
#include <gtest/gtest.h>

#include "unit/core/fence_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

class StoreLimitSchedule {
 public:
  StoreLimitSchedule(uint32_t seed, wire::FenceData fence_data)
      : random_(seed),
        fence_data_(fence_data),
        cluster_({.node_count = kNodeCount, .radix = 8, .nodes_per_machine = 1 + draw_number(3)},
                 kRanksPerNode, kMaxValueBytes * (20 + draw_number(100)), fence_data,
                 // Only these streams have a backup.
                 fence_data == wire::FenceData::Stream && seed % 2 == 1
                     ? wire::FailurePolicy::Continue
                     : wire::FailurePolicy::Abort),
        live_ranks_(cluster_.get_all_ranks()) {}

  void run_step() {
    const IndexSet participants = draw_participants();
    const uint32_t writer_interval = 1 + draw_number(8);
    const uint32_t max_size = kMaxValueBytes >> (3 * draw_number(3));
    for (const Rank rank : live_ranks_.to_vector()) {
      if (draw_number(writer_interval) == 0) put_value(rank, draw_number(max_size));
    }
    if (run_fence(participants, /*has_late_puts=*/draw_number(2) == 0) != Status::kOk) {
      // Puts that followed the entry may fail one more fence.
      if (run_fence(participants, false) != Status::kOk) {
        ASSERT_EQ(run_fence(participants, false), Status::kOk);
      }
    }
    if (draw_number(4) == 0) kill_node(1 + draw_number(kNodeCount - 1));
    const std::vector<size_t> reserved_bytes = list_reserved_bytes();
    check_reads(draw_number(400));
    // Only a table without a reservation is charged as it is read.
    if (fence_data_ != wire::FenceData::Stream) {
      EXPECT_EQ(list_reserved_bytes(), reserved_bytes);
    }
  }

 private:
  static constexpr uint32_t kNodeCount = 68;
  static constexpr uint32_t kRanksPerNode = 2;
  static constexpr uint32_t kMaxValueBytes = 40'000;

  struct Put {
    Rank rank = 0;
    size_t size = 0;
    bool is_excused = false;  // a fence that its rank entered later has reported the limit
    IndexSet readers;         // those to which a fence has confirmed it
    IndexSet fenced_readers;  // the same if it is excused: they get the value or an error
  };

  uint32_t draw_number(size_t count) { return random_() % count; }

  std::vector<size_t> list_reserved_bytes() {
    std::vector<size_t> byte_counts;
    for (const Rank rank : live_ranks_.to_vector()) {
      byte_counts.push_back(cluster_.get_reserved_bytes(rank));
    }
    return byte_counts;
  }

  IndexSet draw_participants() {
    const uint32_t rank_count = kNodeCount * kRanksPerNode;
    const uint32_t max_margin = std::array{1U, 5U, rank_count / 2 - 1}[draw_number(3)];
    return (live_ranks_ &
            IndexSet({draw_number(max_margin), rank_count - draw_number(max_margin)})) |
           IndexSet({0, 1});
  }

  void put_value(Rank rank, size_t size) {
    cluster_.put_value(rank, std::to_string(puts_.size()), make_value(puts_.size(), size));
    puts_.push_back({rank, size});
  }

  void wait_for_completions(const uint32_t& pending_count) {
    for (int step = 0; step < 1000 && pending_count > 0; ++step) cluster_.run_for(10ms);
    if (pending_count > 0) throw std::runtime_error("a fence or get has not completed in 10 s");
  }

  Status run_fence(const IndexSet& participants, bool has_late_puts) {
    const size_t put_count = puts_.size();
    uint32_t pending_count = participants.size();
    std::set<Status> statuses;
    for (const Rank rank : participants.to_vector()) {
      cluster_.enter_fence(rank, participants, [&](Status status, const IndexSet&) {
        statuses.insert(status);
        --pending_count;
      });
      if (has_late_puts && draw_number(16) == 0) put_value(rank, draw_number(4 * kMaxValueBytes));
    }
    wait_for_completions(pending_count);
    EXPECT_EQ(statuses.size(), 1U);
    const Status status = *statuses.begin();
    EXPECT_TRUE(status == Status::kOk || status == Status::kLimitExceeded);
    for (Put& put : std::span(puts_).first(put_count)) {
      if (!participants.contains(put.rank)) continue;
      put.is_excused |= status != Status::kOk;
      if (!put.is_excused) put.readers |= participants;
      if (status == Status::kOk) put.fenced_readers |= participants;
    }
    return status;
  }

  void kill_node(NodeIndex node) {
    if (!live_ranks_.contains(node * kRanksPerNode)) return;
    cluster_.silence_node(node);
    cluster_.declare_dead(IndexSet({node, node + 1}));
    live_ranks_ = live_ranks_ - IndexSet({node * kRanksPerNode, (node + 1) * kRanksPerNode});
  }

  void check_reads(uint32_t read_count) {
    uint32_t pending_count = 0;
    // Few readers fill their stores, and many share the relays.
    const uint32_t reader_count = 1 + draw_number(draw_number(2) == 0 ? 3 : 200);
    for (uint32_t read = 0; read < read_count && !puts_.empty(); ++read) {
      const size_t index = draw_number(puts_.size());
      const std::vector<Rank> readers = (puts_[index].fenced_readers & live_ranks_).to_vector();
      if (readers.empty()) continue;
      const Rank reader = readers[draw_number(reader_count) % readers.size()];
      const auto check_value = [this, &pending_count, reader, index](const RecordCopies& copies) {
        --pending_count;
        if (copies.is_put_dropped(cluster_.get_reader(reader), puts_[index].rank,
                                  std::to_string(index))) {
          EXPECT_FALSE(puts_[index].readers.contains(reader)) << "put " << index;
          return;
        }
        EXPECT_TRUE(cluster_.get_value(reader, puts_[index].rank, std::to_string(index), copies) ==
                    make_value(index, puts_[index].size))
            << "reader " << reader << ", put " << index << " of rank " << puts_[index].rank;
      };
      ++pending_count;
      if (cluster_.get_reader(reader).is_stale(puts_[index].rank)) {
        cluster_.get_participant(reader).fetch_rank(FenceCluster::kJobId, reader, puts_[index].rank,
                                                    check_value);
      } else {
        check_value({});
      }
    }
    wait_for_completions(pending_count);
  }

  std::mt19937 random_;
  wire::FenceData fence_data_;
  FenceCluster cluster_;
  IndexSet live_ranks_;
  std::vector<Put> puts_;  // the index is the key
};

class StoreLimitScheduleTest : public testing::TestWithParam<wire::FenceData> {};

TEST_P(StoreLimitScheduleTest, ConfirmedPutsAreReadableAndNothingHangs) {
  // --gtest_repeat with --gtest_shuffle tries further seeds.
  const uint32_t first_seed =
      GTEST_FLAG_GET(shuffle) ? 4 * testing::UnitTest::GetInstance()->random_seed() : 0;
  for (uint32_t seed = first_seed; seed < first_seed + 4; ++seed) {
    StoreLimitSchedule schedule(seed, GetParam());
    for (int step = 0; step < 12 && !HasFailure(); ++step) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", step " << step);
      EXPECT_NO_THROW(schedule.run_step());
    }
  }
}

INSTANTIATE_TEST_SUITE_P(AllModes, StoreLimitScheduleTest,
                         testing::Values(wire::FenceData::Auto, wire::FenceData::Collect,
                                         wire::FenceData::Stream));

}  // namespace
}  // namespace banyan::test
