#include "os/process/standby_process.hpp"

#include <gtest/gtest.h>

#include <list>

#include "os/io/io.hpp"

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

TEST(StandbyProcessTest, ChildrenOfOneSetOfSlotsKeepTheirOwnDescriptors) {
  if (!StandbyProcess::is_supported()) GTEST_SKIP();
  DescriptorSlots slots;
  std::list<std::pair<FileDescriptor, std::optional<StandbyProcess>>> children(100);
  for (auto& [output, process] : children) {
    Pipe pipe = create_pipe();
    process.emplace(std::vector<DescriptorMapping>{{pipe.write_end.get(), STDOUT_FILENO}}, &slots);
    output = std::move(pipe.read_end);
  }
  for (auto& [output, process] : children) {
    const std::string text = std::to_string(process->get_pid());
    process->start_program({.executable = "/bin/echo", .arguments = {"echo", text}});
    EXPECT_EQ(process->wait_for_execution().wait_for_exit().exit_code, 0);
    EXPECT_EQ(read_to_end(output.get()), text + '\n');
  }
}

}  // namespace
}  // namespace banyan::os
