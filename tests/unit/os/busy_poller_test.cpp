#include "os/scheduling/busy_poller.hpp"

#include <gtest/gtest.h>

namespace banyan::os {
namespace {

using namespace std::chrono_literals;
using std::chrono::nanoseconds;

struct SimulatedProbe {
  nanoseconds time = 1s;
  uint32_t cpu_count = 8;
  uint32_t runnable_thread_count = 2;
  uint64_t preemption_count = 0;
  // Of the next yield_cpu.
  nanoseconds next_delay{};
  uint64_t next_preemption_count = 0;
  uint64_t sample_count = 0;

  nanoseconds get_time() const { return time; }
  uint32_t get_cpu_count() const { return cpu_count; }
  uint32_t get_runnable_thread_count() {
    ++sample_count;
    return runnable_thread_count;
  }
  uint64_t get_preemption_count() const { return preemption_count; }
  void yield_cpu() {
    time += 1us + std::exchange(next_delay, {});
    preemption_count += std::exchange(next_preemption_count, 0);
  }
};

class BusyPollerTest : public testing::Test {
 protected:
  // Waits for `event_count` events, each `interval` away. Returns the time spent in polls.
  nanoseconds wait_for_events(int event_count, nanoseconds interval) {
    nanoseconds polled_duration{};
    for (int index = 0; index < event_count; ++index) {
      const nanoseconds event_time = probe_.time + interval;
      polled_duration += interval;
      poller_.wait_for_event([&] { return probe_.time >= event_time; },
                             [&] {
                               const nanoseconds blocked = std::max(event_time - probe_.time, 0ns);
                               polled_duration -= blocked;
                               probe_.time += blocked;
                             });
    }
    return polled_duration;
  }

  SimulatedProbe probe_;
  BusyPoller<SimulatedProbe&> poller_{probe_};
};

TEST_F(BusyPollerTest, PollsOnlyAfterManyShortWaits) {
  EXPECT_EQ(wait_for_events(32, 100us), 0ns);
  EXPECT_EQ(probe_.sample_count, 0);
  wait_for_events(32, 100us);
  EXPECT_EQ(wait_for_events(10, 100us), 1ms);
}

TEST_F(BusyPollerTest, StopsSoonAfterEventsBecomeRare) {
  wait_for_events(10000, 10us);
  EXPECT_LE(wait_for_events(10, 1s), 3ms);
  EXPECT_EQ(wait_for_events(1000, 2ms), 0ns);
}

TEST_F(BusyPollerTest, NeverPollsOnFewCpus) {
  probe_.cpu_count = 2;
  probe_.runnable_thread_count = 1;
  EXPECT_EQ(wait_for_events(1000, 100us), 0ns);
  EXPECT_EQ(probe_.sample_count, 0);
}

TEST_F(BusyPollerTest, FollowsTheRunnableThreadCount) {
  wait_for_events(100, 100us);
  probe_.runnable_thread_count = 9;
  EXPECT_EQ(wait_for_events(50, 100us), 5ms);  // a burst
  EXPECT_LE(wait_for_events(1000, 100us), 5ms);
  probe_.runnable_thread_count = 4;
  EXPECT_GE(wait_for_events(1000, 100us), 80ms);
}

TEST_F(BusyPollerTest, OnlyShortWaitsTakeTheLastIdleCpu) {
  probe_.runnable_thread_count = 8;
  EXPECT_EQ(wait_for_events(1000, 400us), 0ns);
  EXPECT_GE(wait_for_events(1000, 100us), 90ms);
}

TEST_F(BusyPollerTest, PreemptionSuspendsPolling) {
  wait_for_events(100, 100us);
  probe_.next_delay = 10ms;
  probe_.next_preemption_count = 1;
  EXPECT_EQ(wait_for_events(5000, 100us), 100us);
  EXPECT_GT(wait_for_events(100, 100us), 9ms);
}

TEST_F(BusyPollerTest, DelayWithoutPreemptionDoesNotSuspendPolling) {
  wait_for_events(100, 100us);
  probe_.next_delay = 10ms;
  EXPECT_EQ(wait_for_events(100, 100us), 10ms);
}

TEST(SchedulerProbeTest, CountsTheCallerAsRunnable) {
  const uint32_t thread_count = SchedulerProbe::get_runnable_thread_count();
  EXPECT_GE(thread_count, 1);
  EXPECT_LT(thread_count, UINT32_MAX);
}

}  // namespace
}  // namespace banyan::os
