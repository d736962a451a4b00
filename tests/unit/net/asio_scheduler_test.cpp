#include "net/asio_scheduler.hpp"

#include <gtest/gtest.h>

namespace banyan::net {
namespace {

using namespace std::chrono_literals;

TEST(AsioSchedulerTest, RunsDueTasksExceptCancelledOnes) {
  asio::io_context context;
  AsioScheduler scheduler(context);
  const TimePoint start_time = scheduler.get_time();
  std::string order;
  scheduler.schedule_task(20ms, [&] { order += 'b'; });
  scheduler.schedule_task({}, [&] { order += 'a'; });
  scheduler.cancel_task(scheduler.schedule_task({}, [&] { order += 'x'; }));
  scheduler.cancel_task(scheduler.schedule_task(1h, [&] { order += 'y'; }));
  EXPECT_EQ(order, "");
  context.run();
  EXPECT_EQ(order, "ab");
  EXPECT_GE(scheduler.get_time() - start_time, 20ms);
}

TEST(AsioSchedulerTest, DestructionCancelsTasks) {
  asio::io_context context;
  bool has_run = false;
  AsioScheduler(context).schedule_task({}, [&] { has_run = true; });
  context.run();
  EXPECT_FALSE(has_run);
}

}  // namespace
}  // namespace banyan::net
