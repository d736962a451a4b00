// Seeded random schedules of puts, concurrent fences over overlapping sets, and faults.
#include <gtest/gtest.h>

#include "unit/core/fence_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

class RandomSchedule {
 public:
  explicit RandomSchedule(uint64_t seed)
      : random_(seed),
        node_count_(1 + draw_below(14)),
        ranks_per_node_(1 + draw_below(3)),
        cluster_({.node_count = node_count_,
                  .radix = 2 + draw_below(3),
                  .nodes_per_machine = 1 + draw_below(4),
                  .seed = seed},
                 ranks_per_node_),
        ranks_(cluster_.get_all_ranks().size()) {}

  void run_schedule(uint32_t fence_count) {
    const uint32_t entry_count = plan_fences(fence_count);
    const uint32_t expected_fault_count = draw_below(5);
    for (uint32_t remaining_count = entry_count; remaining_count > 0;) {
      const Rank rank = draw_below(ranks_.size());
      if (ranks_[rank].planned_fences.empty()) continue;
      --remaining_count;
      step_rank(rank);
      if (draw_below(entry_count) < expected_fault_count) inject_fault();
      if (draw_below(4) == 0) {
        cluster_.run_for(Duration(draw_below(draw_below(30) == 0 ? 300'000 : 3000)));
      }
    }
    cluster_.run_for(10s + fence_count * 30ms);
    for (const Fence& fence : fences_) {
      ASSERT_EQ((fence.participants - fence.completed_ranks - ended_ranks_).to_string(), "");
    }
  }

 private:
  static constexpr uint32_t kKeyCount = 3;

  struct Fence {
    IndexSet participants;
    std::map<Rank, size_t> put_counts;  // of the ranks that have entered, at their entry
    IndexSet completed_ranks;
    bool must_fail = false;
    std::optional<EntryQueue::Outcome> outcome;
  };
  struct RankState {
    std::deque<Fence*> planned_fences;
    std::vector<std::string> values;  // put number n has the key n % kKeyCount
  };

  uint32_t draw_below(size_t limit) { return static_cast<uint32_t>(random_() % limit); }

  // Returns the number of entries.
  uint32_t plan_fences(uint32_t fence_count) {
    uint32_t entry_count = 0;
    while (fences_.size() < fence_count) {
      IndexSet participants;
      if (fences_.empty()) {
        participants = cluster_.get_all_ranks();
      } else if (draw_below(3) == 0) {
        participants = fences_[draw_below(fences_.size())].participants;
      } else {
        for (uint32_t count = 1 + draw_below(8); count > 0; --count) {
          participants.insert(draw_below(ranks_.size()));
        }
      }
      fences_.push_back({participants});
      for (const Rank rank : participants.to_vector()) {
        ranks_[rank].planned_fences.push_back(&fences_.back());
      }
      entry_count += participants.size();
    }
    return entry_count;
  }

  void step_rank(Rank rank) {
    RankState& state = ranks_[rank];
    Fence& fence = *state.planned_fences.front();
    state.planned_fences.pop_front();
    if (ended_ranks_.contains(rank)) return;
    if (draw_below(3) == 0) {
      const std::string key = std::to_string(state.values.size() % kKeyCount);
      const size_t size = draw_below(draw_below(fences_.size()) < 3 ? 150'000 : 300);
      state.values.push_back(make_value(random_(), size));
      ASSERT_EQ(cluster_.put_value(rank, key, state.values.back()), Status::kOk);
    }
    fence.put_counts[rank] = state.values.size();
    fence.must_fail = !(fence.participants & dead_ranks_).empty();
    cluster_.enter_fence(rank, fence.participants,
                         [this, &fence, rank](Status status, const IndexSet& lost_ranks) {
                           check_outcome(fence, rank, {status, lost_ranks});
                         });
  }

  void inject_fault() {
    const Rank rank = draw_below(ranks_.size());
    const NodeIndex node = rank / ranks_per_node_;
    if (ended_ranks_.contains(rank)) return;
    switch (draw_below(5)) {
      case 0:
        ended_ranks_.insert(rank);
        cluster_.exit_rank(rank);
        return;
      case 1:
        ended_ranks_.insert(rank);
        dead_ranks_.insert(rank);
        cluster_.kill_rank(rank);
        return;
      case 2:
        kill_node(node);
        return;
      case 3:
        cluster_.set_bypassed_nodes(IndexSet::from_indexes({node}));
        return;
      default:
        cluster_.pause_node(node, Duration(draw_below(3'000'000)));
        return;
    }
  }

  void kill_node(NodeIndex node) {
    const IndexSet ranks({node * ranks_per_node_, (node + 1) * ranks_per_node_});
    dead_ranks_ |= ranks - ended_ranks_;
    ended_ranks_ |= ranks;
    cluster_.silence_node(node);
    const Duration detection_time(draw_below(draw_below(2) == 0 ? 5'000'000 : 5000));
    cluster_.get_scheduler().schedule_task(
        detection_time, [this, node] { cluster_.declare_dead(IndexSet::from_indexes({node})); });
  }

  void check_outcome(Fence& fence, Rank rank, const EntryQueue::Outcome& outcome) {
    ASSERT_FALSE(fence.completed_ranks.contains(rank));
    fence.completed_ranks.insert(rank);
    ASSERT_TRUE(outcome == fence.outcome.value_or(outcome));
    fence.outcome = outcome;
    if (outcome.status != Status::kOk) {
      ASSERT_EQ(outcome.status, Status::kRanksLost);
      ASSERT_FALSE(outcome.lost_ranks.empty());
      ASSERT_TRUE((fence.participants & ended_ranks_).contains(outcome.lost_ranks));
      ASSERT_TRUE(cluster_.get_dead_ranks(rank).contains(outcome.lost_ranks & dead_ranks_));
      return;
    }
    ASSERT_FALSE(fence.must_fail);
    ASSERT_EQ(fence.put_counts.size(), fence.participants.size());
    for (const auto& [owner, put_count] : fence.put_counts) check_values(rank, owner, put_count);
  }

  // Each key has its value as of the owner's first `put_count` puts, or a newer one.
  void check_values(Rank reader, Rank owner, size_t put_count) {
    const std::vector<std::string>& values = ranks_[owner].values;
    for (size_t index = put_count - std::min<size_t>(put_count, kKeyCount); index < put_count;
         ++index) {
      const auto value = cluster_.get_value(reader, owner, std::to_string(index % kKeyCount));
      size_t match_index = index;
      while (match_index < values.size() && value != values[match_index]) match_index += kKeyCount;
      ASSERT_LT(match_index, values.size()) << "reader " << reader << ", owner " << owner;
    }
  }

  std::mt19937_64 random_;
  uint32_t node_count_;
  uint32_t ranks_per_node_;
  FenceCluster cluster_;
  std::vector<RankState> ranks_;
  std::deque<Fence> fences_;
  IndexSet ended_ranks_;
  IndexSet dead_ranks_;
};

uint64_t get_environment_number(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text == nullptr ? default_value : std::stoull(text);
}

void run_schedules(uint64_t default_seed_count, uint32_t fence_count) {
  const uint64_t first_seed = get_environment_number("BANYAN_FIRST_SEED", 0);
  const uint64_t end_seed =
      first_seed + get_environment_number("BANYAN_SEED_COUNT", default_seed_count);
  for (uint64_t seed = first_seed; seed < end_seed && !testing::Test::HasFailure(); ++seed) {
    SCOPED_TRACE("seed " + std::to_string(seed));
    RandomSchedule(seed).run_schedule(fence_count);
  }
}

TEST(FenceScheduleTest, ShortSchedulesKeepThePromise) { run_schedules(300, 20); }

TEST(FenceScheduleTest, FailureNamesOnlyAnnouncedDeaths) { RandomSchedule(1930).run_schedule(20); }

TEST(FenceScheduleTest, RepeatedFailuresSkipTheNoticeDelay) {
  RandomSchedule(39).run_schedule(1024);
}

TEST(FenceScheduleTest, SchedulesWithTrimsKeepThePromise) {
  run_schedules(20, 4 * FenceCoordinator::kTrimThreshold);
}

}  // namespace
}  // namespace banyan::test
