#include "os/process/termination.hpp"

#include <gtest/gtest.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <thread>

#include "os/process/process_info.hpp"

namespace banyan::os {
namespace {

TEST(TerminationTest, ProcessOutlivesItsFirstThread) {
  const pid_t pid = ::fork();
  ASSERT_NE(pid, -1);
  if (pid == 0) {
    std::thread([] { ::pause(); }).detach();
    ::syscall(SYS_exit, 0);
  }
  while (read_process_state(pid).letter != 'Z') std::this_thread::yield();
  EXPECT_FALSE(is_process_terminating(pid));

  ::kill(pid, SIGKILL);
  siginfo_t info{};
  ASSERT_EQ(::waitid(P_PID, pid, &info, WEXITED | WNOWAIT), 0);
  EXPECT_TRUE(is_process_terminating(pid));
  ::waitpid(pid, nullptr, 0);
}

}  // namespace
}  // namespace banyan::os
