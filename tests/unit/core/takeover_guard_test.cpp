#include "core/membership/takeover_guard.hpp"

#include <gtest/gtest.h>

namespace banyan::membership {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFullDelay = kFastHeartbeatInterval + kToleratedRootSilence;

Duration start_round(TakeoverGuard& guard, Duration time, bool has_quorum) {
  return guard.start_round(TimePoint(time), kFastHeartbeatInterval, has_quorum);
}

TEST(TakeoverGuardTest, StartOfTheTreeAndBriefLossOfTheQuorumAreNoOutages) {
  TakeoverGuard guard(/*is_first_root=*/true);
  guard.set_policy(TakeoverPolicy::kRepeatedOutage);
  guard.record_outage(TimePoint(10s));
  start_round(guard, 10s, /*has_quorum=*/false);
  EXPECT_EQ(start_round(guard, 10250ms, /*has_quorum=*/true), kFullDelay);
  start_round(guard, 11s, /*has_quorum=*/false);
  EXPECT_EQ(start_round(guard, 11250ms, /*has_quorum=*/true), kFullDelay);
}

TEST(TakeoverGuardTest, SecondOutageIsAwaitedOnlyWithoutDurableJobs) {
  for (const bool has_durable_job : {false, true}) {
    TakeoverGuard guard(/*is_first_root=*/true);
    guard.set_policy(select_takeover_policy(has_durable_job, /*has_volatile_job=*/true));
    start_round(guard, 10s, /*has_quorum=*/true);
    guard.record_outage(TimePoint(13s));
    EXPECT_EQ(start_round(guard, 14s, /*has_quorum=*/true),
              has_durable_job ? kRepeatedOutageTakeoverDelay : kFullDelay);
    EXPECT_EQ(start_round(guard, 18s, /*has_quorum=*/true), kFullDelay);
  }
}

TEST(TakeoverGuardTest, RootWithoutQuorumCannotDeferItsReplacement) {
  TakeoverGuard guard(/*is_first_root=*/true);
  guard.set_policy(TakeoverPolicy::kNoOutage);
  start_round(guard, 10s, /*has_quorum=*/true);
  for (Duration time = 10s; time < 15s; time += kFastHeartbeatInterval) {
    start_round(guard, time, /*has_quorum=*/false);
  }
  EXPECT_EQ(start_round(guard, 15s, /*has_quorum=*/false), kRepeatedOutageTakeoverDelay);
}

}  // namespace
}  // namespace banyan::membership
