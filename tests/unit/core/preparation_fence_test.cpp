// The fence of --broadcast, which nodes enter before all of them have added the job.
#include <gtest/gtest.h>

#include "unit/core/fence_cluster.hpp"

namespace banyan::test {
namespace {

using namespace std::chrono_literals;

TEST(PreparationFenceTest, DeliversValuesToANodeThatAddsTheJobLate) {
  constexpr Rank kLateRank = 7;
  for (const size_t size : {20'000, 300'000}) {
    FenceCluster cluster({.node_count = kLateRank + 1}, 1);
    cluster.remove_job_from_node(kLateRank);
    uint32_t success_count = 0;
    for (Rank rank = 0; rank <= kLateRank; ++rank) {
      if (rank == kLateRank) {
        cluster.run_for(50ms);
        cluster.add_job_to_node(rank);
      }
      cluster.get_participant(rank).set_preparing(FenceCluster::kJobId, true);
      ASSERT_EQ(cluster.put_value(rank, "key", make_value(rank, size)), Status::kOk);
      cluster.enter_fence(rank, cluster.get_all_ranks(), [&](Status status, const IndexSet&) {
        success_count += status == Status::kOk ? 1 : 0;
      });
    }
    cluster.run_for(2s);
    ASSERT_EQ(success_count, kLateRank + 1) << "size " << size;
    EXPECT_TRUE(cluster.get_value(kLateRank, 0, "key") == make_value(0, size));
  }
}

}  // namespace
}  // namespace banyan::test
