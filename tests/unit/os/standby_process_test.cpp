#include "os/standby_process.hpp"

#include <gtest/gtest.h>

#include "os/io.hpp"

namespace banyan::os {
namespace {

// The caller does not wait for the child, so the kill races with the child's first steps.
TEST(StandbyProcessTest, KillReachesAChildThatHasJustBeenCreated) {
  if (!StandbyProcess::is_supported()) GTEST_SKIP();
  for (int delay_ns = 0; delay_ns < 200'000; delay_ns += 100) {
    const StandbyProcess process({});
    const FileDescriptor pidfd = open_pidfd(process.get_pid());
    const auto kill_time = std::chrono::steady_clock::now() + std::chrono::nanoseconds(delay_ns);
    while (std::chrono::steady_clock::now() < kill_time) continue;
    process.kill_child();
    ASSERT_TRUE(wait_until_readable(pidfd.get(), std::chrono::seconds(10)))
        << "the child survived a kill after " << delay_ns << " ns";
  }
}

}  // namespace
}  // namespace banyan::os
