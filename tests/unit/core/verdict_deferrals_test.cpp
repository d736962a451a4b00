#include "core/membership/verdict_deferrals.hpp"

#include <gtest/gtest.h>

namespace banyan::membership {
namespace {

using namespace std::chrono_literals;

TEST(VerdictDeferralsTest, LatestDeferralOfEachNodeApplies) {
  VerdictDeferrals deferrals;
  deferrals.defer_verdicts(IndexSet({0, 2}), TimePoint(5s));
  deferrals.defer_verdicts(IndexSet({0, 4}), TimePoint(3s));
  deferrals.defer_verdicts(IndexSet({5, kMaxNodeCount}), TimePoint(5s));
  deferrals.erase_expired(TimePoint(1s));
  EXPECT_EQ(deferrals.get_verdict_delay(1, TimePoint(1s)), 4s);
  EXPECT_EQ(deferrals.get_verdict_delay(3, TimePoint(1s)), 2s);
  EXPECT_EQ(deferrals.get_verdict_delay(4, TimePoint(1s)), 0s);
  EXPECT_EQ(deferrals.get_verdict_delay(3, TimePoint(4s)), 0s);
  deferrals.erase_expired(TimePoint(4s));
  EXPECT_EQ(deferrals.get_verdict_delay(kMaxNodeCount - 1, TimePoint(4s)), 1s);
}

}  // namespace
}  // namespace banyan::membership
