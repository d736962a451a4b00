#include "os/process/clone_proxy.hpp"

#include <gtest/gtest.h>

#include <csignal>
#include <thread>

#include "os/io/io.hpp"
#include "os/process/descendants.hpp"

namespace banyan::os {
namespace {

// In a child process, because setsid cannot be undone.
void run_in_new_session(const std::function<void(pid_t original_session)>& test) {
  const auto run_test = [&] {
    const pid_t original_session = ::getsid(0);
    EXPECT_TRUE(leave_original_session());
    while (::getsid(0) == original_session) std::this_thread::yield();
    test(original_session);
    kill_descendants();
    ::_exit(testing::Test::HasFailure() ? EXIT_FAILURE : EXIT_SUCCESS);
  };
  EXPECT_EXIT(run_test(), testing::ExitedWithCode(EXIT_SUCCESS), "");
}

Process spawn_shell(const std::string& script, std::vector<DescriptorMapping> descriptors = {}) {
  return spawn_process({.executable = "/bin/sh",
                        .arguments = {"sh", "-c", script},
                        .descriptors = std::move(descriptors),
                        .parent_death_signal = SIGKILL,
                        .keeps_original_session = true});
}

TEST(CloneProxyTest, ChildrenOfAllThreadsKeepTheOriginalSession) {
  run_in_new_session([](pid_t original_session) {
    const auto spawn_children = [original_session] {
      for (int exit_code = 0; exit_code < 20; ++exit_code) {
        Pipe pipe = create_pipe();
        Process child = spawn_shell("echo $PPID; exit " + std::to_string(exit_code),
                                    {{pipe.write_end.get(), STDOUT_FILENO}});
        pipe.write_end.reset();
        EXPECT_EQ(::getsid(child.get_pid()), original_session);
        EXPECT_EQ(read_to_end(pipe.read_end.get()), std::to_string(::getpid()) + "\n");
        EXPECT_EQ(child.wait_for_exit().exit_code, exit_code);
      }
    };
    const std::jthread thread(spawn_children);
    spawn_children();
  });
}

TEST(CloneProxyTest, FailedExecveReportsItsError) {
  run_in_new_session([](pid_t) {
    try {
      spawn_process({.executable = "/", .arguments = {"/"}, .keeps_original_session = true});
      ADD_FAILURE() << "spawn_process has executed a directory";
    } catch (const std::system_error& error) {
      EXPECT_EQ(error.code().value(), EACCES);
    }
  });
}

TEST(CloneProxyTest, ChildrenOutliveAKilledProxyAndStartWithoutIt) {
  run_in_new_session([](pid_t) {
    const std::vector<pid_t> proxy_pids = list_children(::getpid());
    ASSERT_EQ(proxy_pids.size(), 1U);
    Pipe pipe = create_pipe();
    Process earlier_child = spawn_shell("read line; exit 3", {{pipe.read_end.get(), STDIN_FILENO}});
    ::kill(proxy_pids.front(), SIGKILL);
    std::optional<Process> later_child;
    while (!later_child) {
      try {
        later_child = spawn_shell("exit 4");
      } catch (const std::system_error& error) {
        ASSERT_EQ(error.code().value(), ESRCH);  // the request preceded the proxy's exit
      }
    }
    EXPECT_EQ(later_child->wait_for_exit().exit_code, 4);
    pipe.write_end.reset();
    EXPECT_EQ(earlier_child.wait_for_exit().exit_code, 3);
  });
}

}  // namespace
}  // namespace banyan::os
