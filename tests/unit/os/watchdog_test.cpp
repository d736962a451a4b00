#include "os/watchdog/watchdog.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <functional>
#include <thread>

#include "os/io/io.hpp"
#include "os/process/descendants.hpp"
#include "os/process/process.hpp"

namespace banyan::os {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using std::chrono::steady_clock;

// Each script prints a line once its descendants exist.
constexpr const char* kSetsidScript = "(setsid sh -c 'sleep 60 & echo; wait' &); sleep 60";
// Each generation forks the next into a new session and exits.
constexpr const char* kForkChainScript =
    "export STEP='[ $0 -lt 100000 ] && setsid -f sh -c \"$STEP\" $(($0 + 1))';"
    "sh -c \"$STEP\" 0; sh -c \"$STEP\" 0; echo";

class WatchdogTest : public testing::Test {
 protected:
  struct NodePids {
    pid_t daemon;
    pid_t watchdog;
  };

  WatchdogTest() { become_subreaper(); }
  ~WatchdogTest() override { kill_descendants(); }

  // Runs `daemon_main` in a daemon. Returns the starter's exit status, after its stderr has closed.
  int run_starter(const std::function<void(Watchdog&)>& daemon_main) {
    auto stderr_pipe = create_pipe();
    std::fflush(nullptr);
    const pid_t starter_pid = ::fork();
    if (starter_pid == 0) {
      ::dup2(stderr_pipe.write_end.get(), STDERR_FILENO);
      stderr_pipe = {};
      auto watchdog = Watchdog::start(options_);
      daemon_main(watchdog);
      Watchdog::exit_daemon(0);
    }
    stderr_pipe.write_end.reset();
    node_pipe_.write_end.reset();
    starter_stderr_ = read_to_end(stderr_pipe.read_end.get());
    return Process(starter_pid, open_pidfd(starter_pid)).wait_for_exit().exit_code;
  }

  // Starts an armed daemon that runs `script`, calls `on_started`, and exits if its watchdog dies.
  NodePids start_node(const std::string& script,
                      const std::function<void(Watchdog&)>& on_started = nullptr) {
    const int exit_status = run_starter([&](Watchdog& watchdog) {
      watchdog.become_subreapers();
      const auto output = create_pipe();
      spawn_process({.executable = "/bin/sh",
                     .arguments = {"sh", "-c", script},
                     .descriptors = {{output.write_end.get(), STDOUT_FILENO},
                                     {node_pipe_.write_end.get(), 3}}});
      const bool has_started = wait_until_readable(output.read_end.get(), seconds(10));
      const NodePids pids{::getpid(), ::getppid()};
      const bool has_written = ::write(node_pipe_.write_end.get(), &pids, sizeof(pids)) > 0;
      watchdog.release_starter(has_started && has_written ? 0 : 1);
      if (on_started) on_started(watchdog);
      wait_until_readable(watchdog.open_death_descriptor().get(), seconds(60));
    });
    NodePids pids{};
    if (exit_status != 0 || ::read(node_pipe_.read_end.get(), &pids, sizeof(pids)) <= 0) {
      throw std::runtime_error("the node did not start: " + starter_stderr_);
    }
    return pids;
  }

  bool wait_until_node_is_gone(milliseconds timeout = seconds(4)) const {
    return wait_until_readable(node_pipe_.read_end.get(), timeout);
  }

  // The watchdog is a child of this process, which is a subreaper.
  static void stop_watchdog(pid_t pid) {
    ::kill(pid, SIGSTOP);
    ASSERT_EQ(::waitpid(pid, nullptr, WUNTRACED), pid);
  }

  Watchdog::Options options_;
  Pipe node_pipe_ = create_pipe();  // every process of the node holds the write end
  std::string starter_stderr_;
};

TEST_F(WatchdogTest, StarterExitsWithTheDaemonsStatusWhileTheDaemonRuns) {
  const int exit_status = run_starter([](Watchdog& watchdog) {
    watchdog.release_starter(9, "no route");
    watchdog.release_starter(1, "ignored");
    std::this_thread::sleep_for(seconds(60));
  });
  EXPECT_EQ(exit_status, 9);
  EXPECT_EQ(starter_stderr_, "no route\n");
  EXPECT_FALSE(wait_until_node_is_gone(milliseconds(50)));
}

TEST_F(WatchdogTest, StarterFailsIfTheDaemonDiesFirst) {
  EXPECT_EQ(run_starter([](Watchdog&) { ::raise(SIGKILL); }), 125);
  EXPECT_THAT(starter_stderr_, testing::HasSubstr("daemon exited"));
  EXPECT_TRUE(wait_until_node_is_gone());
}

TEST_F(WatchdogTest, ArmContinuesAStoppedWatchdog) {
  const int exit_status = run_starter([](Watchdog& watchdog) {
    ::alarm(10);
    ::kill(::getppid(), SIGSTOP);
    watchdog.become_subreapers();
    watchdog.release_starter(0);
  });
  EXPECT_EQ(exit_status, 0);
}

TEST_F(WatchdogTest, KillsSetsidGrandchildrenOfAKilledDaemon) {
  ::kill(start_node(kSetsidScript).daemon, SIGKILL);
  EXPECT_TRUE(wait_until_node_is_gone());
}

TEST_F(WatchdogTest, KillsSetsidGrandchildrenWhenArmedFromItsStart) {
  options_ = {.may_descend_from_daemon = false, .may_execute_starters = false};
  ::kill(start_node(kSetsidScript).daemon, SIGKILL);
  EXPECT_TRUE(wait_until_node_is_gone());
}

TEST_F(WatchdogTest, DismissedWatchdogExitsBeforeTheDaemonAndLeavesNoDescendant) {
  const auto pids = start_node(kSetsidScript, [](Watchdog& watchdog) {
    watchdog.dismiss();
    std::this_thread::sleep_for(seconds(60));
  });
  ASSERT_TRUE(wait_until_readable(open_pidfd(pids.watchdog).get(), seconds(10)));
  EXPECT_FALSE(wait_until_node_is_gone(milliseconds(50)));
  ::kill(pids.daemon, SIGKILL);
  EXPECT_TRUE(wait_until_node_is_gone());
}

TEST_F(WatchdogTest, KillsDescendantsThatForkContinuously) {
  const auto pids = start_node(kForkChainScript);
  ASSERT_FALSE(wait_until_node_is_gone(milliseconds(100)));
  ::kill(pids.daemon, SIGKILL);
  EXPECT_TRUE(wait_until_node_is_gone());
}

TEST_F(WatchdogTest, DaemonCleansUpAfterAKilledWatchdog) {
  ::kill(start_node(kSetsidScript).watchdog, SIGKILL);
  EXPECT_TRUE(wait_until_node_is_gone());
}

TEST_F(WatchdogTest, CleansUpOnSigtermWithoutTheDaemon) {
  const auto pids = start_node(kSetsidScript);
  ::kill(pids.daemon, SIGSTOP);
  ::kill(pids.watchdog, SIGTERM);
  EXPECT_TRUE(wait_until_node_is_gone());
}

TEST_F(WatchdogTest, StoppedWatchdogCleansUpAfterAKilledDaemon) {
  const auto pids = start_node(kSetsidScript);
  stop_watchdog(pids.watchdog);
  ::kill(pids.daemon, SIGKILL);
  EXPECT_TRUE(wait_until_node_is_gone());
}

TEST_F(WatchdogTest, KillsTheNodeOnlyWhenTheLastDeadlinePasses) {
  const auto start_time = steady_clock::now();
  start_node(kSetsidScript, [](Watchdog& watchdog) {
    watchdog.extend_lease(steady_clock::now() + seconds(60));
    std::this_thread::sleep_for(milliseconds(20));
    watchdog.extend_lease(steady_clock::now() + seconds(1));
    std::this_thread::sleep_for(milliseconds(20));
    watchdog.extend_lease(steady_clock::now() + seconds(2));
    ::raise(SIGSTOP);
  });
  EXPECT_TRUE(wait_until_node_is_gone(seconds(10)));
  EXPECT_GE(steady_clock::now() - start_time, seconds(2));
}

TEST_F(WatchdogTest, StopsDescendantsDuringTheKillDelayAndContinuesThemAtARenewal) {
  const int exit_status = run_starter([](Watchdog& watchdog) {
    watchdog.become_subreapers();
    const Process rank = spawn_process({.executable = "/bin/sleep", .arguments = {"sleep", "60"}});
    const auto wait_for_state = [&](int state) {
      siginfo_t info{};
      return ::waitid(P_PID, rank.get_pid(), &info, state) == 0;
    };
    watchdog.set_kill_delay(seconds(20));
    watchdog.extend_lease(steady_clock::now());
    const bool has_stopped = wait_for_state(WSTOPPED);
    watchdog.extend_lease(steady_clock::now() + seconds(20));
    watchdog.release_starter(has_stopped && wait_for_state(WCONTINUED) ? 0 : 1);
  });
  EXPECT_EQ(exit_status, 0);
}

TEST_F(WatchdogTest, KillsADaemonThatLoopsAfterItsDeadline) {
  start_node(kSetsidScript, [](Watchdog& watchdog) {
    watchdog.extend_lease(steady_clock::now());
    const auto end_time = steady_clock::now() + seconds(60);
    while (steady_clock::now() < end_time) {
    }
  });
  EXPECT_TRUE(wait_until_node_is_gone(seconds(30)));
}

}  // namespace
}  // namespace banyan::os
