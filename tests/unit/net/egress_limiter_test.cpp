#include "net/tcp/egress_limiter.hpp"

#include <gmock/gmock.h>

#include <map>

#include "support/simulated_scheduler.hpp"

namespace banyan::test {
namespace {

using net::EgressLimiter;
using testing::ElementsAre;
using testing::IsEmpty;

class EgressLimiterTest : public testing::Test {
 protected:
  void fill_queue(int descriptor) {
    backlogs_[descriptor] += 2 * limiter_.get_max_write_bytes();
    limiter_.record_write(descriptor, 2 * limiter_.get_max_write_bytes());
  }

  // The writer fills the queue when it resumes.
  void add_writer(int descriptor) {
    ASSERT_FALSE(limiter_.can_write());
    limiter_.wait_until_writable([this, descriptor] {
      EXPECT_TRUE(limiter_.can_write());
      resumed_descriptors_.push_back(descriptor);
      fill_queue(descriptor);
    });
  }

  void drain_queue() {
    backlogs_.clear();
    scheduler_.run_for(EgressLimiter::kPollInterval);
  }

  SimulatedScheduler scheduler_;
  std::map<int, size_t> backlogs_;
  std::vector<int> resumed_descriptors_;
  EgressLimiter limiter_{scheduler_, [this](int descriptor) { return backlogs_[descriptor]; }};
};

TEST_F(EgressLimiterTest, WritesThatLeaveNoBacklogNeverWait) {
  for (int count = 0; count < 100; ++count) {
    limiter_.record_write(1, EgressLimiter::kInitialLimitBytes);
    ASSERT_TRUE(limiter_.can_write());
  }
}

TEST_F(EgressLimiterTest, WritersResumeInOrderAsTheQueueDrains) {
  fill_queue(1);
  add_writer(3);
  add_writer(2);
  scheduler_.run_for(EgressLimiter::kStallTimeout / 2);
  EXPECT_THAT(resumed_descriptors_, IsEmpty());
  drain_queue();
  EXPECT_THAT(resumed_descriptors_, ElementsAre(3));
  drain_queue();
  EXPECT_THAT(resumed_descriptors_, ElementsAre(3, 2));
}

TEST_F(EgressLimiterTest, SlowLinkGetsTheMinimumLimit) {
  fill_queue(1);
  for (int count = 0; count < 4; ++count) {
    add_writer(1);
    scheduler_.run_for(EgressLimiter::kDecreaseInterval);
    backlogs_[1] = 1000;
    scheduler_.run_for(EgressLimiter::kPollInterval);
  }
  EXPECT_EQ(limiter_.get_max_write_bytes(), EgressLimiter::kMinLimitBytes / 2);
}

TEST_F(EgressLimiterTest, DeviceThatSendsInBatchesDisablesTheLimiter) {
  fill_queue(1);
  for (int count = 0; count < 4; ++count) {
    add_writer(1);
    scheduler_.run_for(EgressLimiter::kDecreaseInterval);
    drain_queue();
  }
  EXPECT_FALSE(limiter_.is_enabled());
  EXPECT_TRUE(limiter_.can_write());
}

TEST_F(EgressLimiterTest, StalledSocketIsIgnoredUntilItsDescriptorIsReused) {
  fill_queue(1);
  add_writer(1);
  scheduler_.run_for(EgressLimiter::kStallTimeout);
  EXPECT_THAT(resumed_descriptors_, ElementsAre(1));
  EXPECT_TRUE(limiter_.can_write());
  limiter_.remove_socket(1);
  fill_queue(1);
  EXPECT_FALSE(limiter_.can_write());
}

}  // namespace
}  // namespace banyan::test
