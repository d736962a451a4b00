#include "os/process/process.hpp"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "os/io/io.hpp"
#include "os/io/random.hpp"
#include "os/process/descendants.hpp"
#include "os/process/environment.hpp"
#include "os/process/resources.hpp"

namespace banyan::os {
namespace {

using std::chrono::seconds;

ProcessOptions make_shell_options(const std::string& script) {
  return {.executable = "/bin/sh", .arguments = {"sh", "-c", script}};
}

std::string capture_stdout(ProcessOptions options) {
  auto pipe = create_pipe();
  options.descriptors.push_back({pipe.write_end.get(), STDOUT_FILENO});
  auto process = spawn_process(options);
  pipe.write_end.reset();
  std::string output = read_to_end(pipe.read_end.get());
  EXPECT_EQ(process.wait_for_exit().exit_code, 0);
  return output;
}

FileDescriptor make_input(std::string_view content) {
  auto pipe = create_pipe();
  EXPECT_EQ(::write(pipe.write_end.get(), content.data(), content.size()), std::ssize(content));
  return std::move(pipe.read_end);
}

int catch_error_number(const std::function<void()>& operation) {
  try {
    operation();
  } catch (const std::system_error& error) {
    return error.code().value();
  }
  return 0;
}

TEST(SpawnProcess, ReportsExitCodeAndSignal) {
  EXPECT_EQ(spawn_process(make_shell_options("exit 7")).wait_for_exit().exit_code, 7);
  auto process = spawn_process(make_shell_options("exec sleep 60"));
  EXPECT_FALSE(process.poll_exit());
  process.signal_group(SIGTERM);
  ASSERT_TRUE(wait_until_readable(process.get_pidfd(), seconds(10)));
  EXPECT_EQ(process.poll_exit()->signal_number, SIGTERM);
  EXPECT_EQ(process.wait_for_exit().signal_number, SIGTERM);
}

TEST(SpawnProcess, PassesEnvironmentAndWorkingDirectory) {
  auto options = make_shell_options("echo \"$NAME|$HOME\"; pwd");
  options.environment = {"NAME=a  b"};
  options.working_directory = "/proc";
  EXPECT_EQ(capture_stdout(options), "a  b|\n/proc\n");
}

TEST(SpawnProcess, InheritsOnlyMappedDescriptors) {
  const FileDescriptor low_descriptor(::open("/dev/zero", O_RDONLY));
  const FileDescriptor high_descriptor(::fcntl(low_descriptor.get(), F_DUPFD, 100));
  auto options = make_shell_options("ls /proc/$$/fd; readlink /proc/$$/fd/0 /proc/$$/fd/2; true");
  options.descriptors = {{low_descriptor.get(), 50}};
  EXPECT_EQ(capture_stdout(options), "0\n1\n2\n50\n/dev/null\n/dev/null\n");
}

TEST(SpawnProcess, MapsOverlappingDescriptors) {
  const auto first = make_input("1");
  const auto second = make_input("2");
  const auto third = make_input("3");
  ProcessOptions options{.executable = "/bin/cat", .arguments = {"cat"}};
  options.descriptors = {
      {first.get(), second.get()}, {second.get(), first.get()}, {third.get(), third.get()}};
  for (const auto& mapping : options.descriptors) {
    options.arguments.push_back("/dev/fd/" + std::to_string(mapping.parent_descriptor));
  }
  EXPECT_EQ(capture_stdout(options), "213");
}

TEST(SpawnProcess, ResetsIgnoredAndBlockedSignals) {
  const auto previous_handler = std::signal(SIGPIPE, SIG_IGN);
  std::thread([] {
    sigset_t signals;
    ::sigfillset(&signals);
    ::pthread_sigmask(SIG_BLOCK, &signals, nullptr);
    EXPECT_EQ(capture_stdout({.executable = "/bin/grep",
                              .arguments = {"grep", "-E", "Sig(Blk|Ign)", "/proc/self/status"}}),
              "SigBlk:\t0000000000000000\nSigIgn:\t0000000000000000\n");
  }).join();
  std::signal(SIGPIPE, previous_handler);
}

TEST(SpawnProcess, SendsParentDeathSignalWhenTheThreadExits) {
  auto options = make_shell_options("exec sleep 60");
  options.parent_death_signal = SIGKILL;
  std::optional<Process> process;
  std::thread([&] { process = spawn_process(options); }).join();
  EXPECT_EQ(process->wait_for_exit().signal_number, SIGKILL);
}

TEST(SpawnProcess, ThrowsTheChildsErrorAndLeavesNoZombie) {
  EXPECT_EQ(catch_error_number([] { spawn_process({"/nonexistent", {"x"}}); }), ENOENT);
  EXPECT_EQ(catch_error_number([] { spawn_process({"/etc/passwd", {"x"}}); }), EACCES);
  auto options = make_shell_options("true");
  options.working_directory = "/etc/passwd";
  EXPECT_EQ(catch_error_number([&] { spawn_process(options); }), ENOTDIR);
  EXPECT_EQ(::waitpid(-1, nullptr, WNOHANG), -1);
}

TEST(SpawnProcess, RestoresTheOriginalDescriptorLimit) {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = 300;
  ::setrlimit(RLIMIT_NOFILE, &limit);
  raise_descriptor_limit();
  raise_descriptor_limit();
  ::getrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_EQ(limit.rlim_cur, limit.rlim_max);
  EXPECT_EQ(capture_stdout(make_shell_options("ulimit -n")), "300\n");
}

TEST(ReapOrphans, LeavesOwnedProcessesToTheirOwners) {
  auto owned = spawn_process(make_shell_options("exit 3"));
  const pid_t orphan_pid = spawn_process(make_shell_options("true")).get_pid();
  ASSERT_TRUE(wait_until_readable(owned.get_pidfd(), seconds(10)));
  ASSERT_TRUE(wait_until_readable(open_pidfd(orphan_pid).get(), seconds(10)));
  reap_orphans();
  EXPECT_EQ(::waitpid(orphan_pid, nullptr, WNOHANG), -1);
  EXPECT_EQ(owned.wait_for_exit().exit_code, 3);
}

TEST(FindExecutable, SearchesTheGivenPath) {
  using Environment = std::vector<std::string>;
  EXPECT_EQ(find_executable("sh", Environment{"PATHS=/x", "PATH=/nonexistent:/bin"}), "/bin/sh");
  EXPECT_EQ(find_executable("sh", Environment{}), "/bin/sh");
  EXPECT_EQ(find_executable("sh", Environment{"PATH=/nonexistent:"}, "/bin"), "/bin/sh");
  EXPECT_EQ(find_executable("sh", Environment{"PATH=bin"}, "/"), "/bin/sh");
  EXPECT_EQ(find_executable("bin/sh", Environment{"PATH=/nonexistent"}, "/"), "/bin/sh");
  EXPECT_EQ(find_executable("passwd", Environment{"PATH=/etc:/usr/bin"}), "/usr/bin/passwd");
}

TEST(FindExecutable, DistinguishesMissingFromNotExecutable) {
  const std::vector<std::string> environment{"PATH=/etc"};
  EXPECT_EQ(catch_error_number([&] { find_executable("sh", environment, "/bin"); }), ENOENT);
  EXPECT_EQ(catch_error_number([&] { find_executable("", environment); }), ENOENT);
  EXPECT_EQ(catch_error_number([&] { find_executable("passwd", environment); }), EACCES);
  EXPECT_EQ(catch_error_number([&] { find_executable("/etc", environment); }), EACCES);
}

TEST(Resources, PeakMemoryIncludesTouchedPages) {
  const uint64_t size = get_peak_memory_bytes() + (uint64_t{8} << 20);
  std::vector<uint8_t> bytes(size);
  fill_random_bytes(bytes);
  EXPECT_GE(get_peak_memory_bytes(), size);
}

TEST(Random, FillsTheWholeBuffer) {
  std::vector<uint8_t> bytes(size_t{1} << 20);
  fill_random_bytes(bytes);
  EXPECT_LT(std::ranges::count(bytes, 0), std::ssize(bytes) / 200);
  EXPECT_NE(generate_random_id(), generate_random_id());
}

}  // namespace
}  // namespace banyan::os
