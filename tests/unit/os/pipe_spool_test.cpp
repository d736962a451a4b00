// A forked daemon exits at each step of a copy, and this process has the watchdog's role.
#include "os/watchdog/pipe_spool.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include "os/io/io.hpp"
#include "os/io/terminal.hpp"
#include "os/watchdog/spool_recovery.hpp"

namespace banyan::os {
namespace {

class PipeSpoolTest : public testing::Test {
 protected:
  // The pipe has "abababab" when the daemon starts. Returns the file's content after the recovery.
  std::string run_daemon(const std::function<void(PipeSpool&)>& run_steps) {
    EXPECT_EQ(write_fully(pipe_.write_end.get(), "abababab"), 0);
    ::fcntl(file_.get(), F_SETFL, O_APPEND);
    auto [watchdog_end, daemon_end] = create_socket_pair(SOCK_SEQPACKET);
    const pid_t pid = ::fork();
    if (pid == 0) {
      const rlimit limit{file_size_limit_, file_size_limit_};
      ::setrlimit(RLIMIT_FSIZE, &limit);
      PipeSpool::set_watchdog_socket(std::move(daemon_end));
      const auto spool = PipeSpool::create(pipe_.read_end.get(), file_.get(), options_);
      if (spool) run_steps(*spool);
      ::_exit(spool ? EXIT_SUCCESS : EXIT_FAILURE);
    }
    daemon_end.reset();
    pipe_.read_end.reset();
    int wait_status = -1;
    ::waitpid(pid, &wait_status, 0);
    EXPECT_EQ(wait_status, 0);
    SpoolRecovery recovery(std::move(watchdog_end), [this] { return has_lease_; });
    recovery.finish_recovery();
    recovery.wait_for_recovery(std::chrono::minutes(1));
    ::lseek(file_.get(), 0, SEEK_SET);
    return read_to_end(file_.get());
  }

  void read_bytes(PipeSpool& spool, size_t byte_count) const {
    std::vector<uint8_t> buffer(byte_count);
    if (std::cmp_not_equal(spool.read_pipe(pipe_.read_end.get(), buffer), byte_count)) ::_exit(2);
  }

  // Of the first four bytes, only `written_text` reaches the file.
  void start_append(PipeSpool& spool, std::string_view written_text) const {
    read_bytes(spool, 6);
    spool.begin_append(file_.get(), 4);
    write_fully(file_.get(), written_text);
  }

  Pipe pipe_ = create_pipe();
  FileDescriptor file_{::memfd_create("file", MFD_CLOEXEC)};
  PipeSpool::Options options_;
  rlim_t file_size_limit_ = RLIM_INFINITY;
  bool has_lease_ = true;
};

TEST_F(PipeSpoolTest, UnreadBytesAreRecovered) {
  EXPECT_EQ(run_daemon([](PipeSpool&) {}), "abababab");
}

TEST_F(PipeSpoolTest, ReadBytesAreRecovered) {
  EXPECT_EQ(run_daemon([this](PipeSpool& spool) { read_bytes(spool, 3); }), "abababab");
}

TEST_F(PipeSpoolTest, BytesOfATerminalAreRecovered) {
  pipe_ = create_raw_terminal().value_or(Pipe());
  EXPECT_EQ(run_daemon([this](PipeSpool& spool) { read_bytes(spool, 3); }), "abababab");
}

TEST_F(PipeSpoolTest, AppendThatWroteNothingIsRepeated) {
  write_fully(file_.get(), "old ");
  EXPECT_EQ(run_daemon([this](PipeSpool& spool) { start_append(spool, ""); }), "old abababab");
}

TEST_F(PipeSpoolTest, PartialAppendIsContinued) {
  EXPECT_EQ(run_daemon([this](PipeSpool& spool) { start_append(spool, "a"); }), "abababab");
}

TEST_F(PipeSpoolTest, UnrecordedAppendIsNotRepeated) {
  EXPECT_EQ(run_daemon([this](PipeSpool& spool) { start_append(spool, "abab"); }), "abababab");
}

TEST_F(PipeSpoolTest, ClosedPipeLeavesOnlyTheReadBytes) {
  const auto run_steps = [this](PipeSpool& spool) {
    start_append(spool, "abab");
    spool.end_append();
    spool.close_pipe();
  };
  EXPECT_EQ(run_daemon(run_steps), "ababab");
}

TEST_F(PipeSpoolTest, AbandonedStreamIsNotWritten) {
  EXPECT_EQ(run_daemon([](PipeSpool& spool) { spool.abandon_stream(); }), "");
}

TEST_F(PipeSpoolTest, SizeLimitApplies) {
  options_.max_size_bytes = 5;
  EXPECT_EQ(run_daemon([this](PipeSpool& spool) { read_bytes(spool, 3); }), "ababa");
}

TEST_F(PipeSpoolTest, FileThatARerunMayHaveIsNotWritten) {
  options_.may_be_truncated = true;
  has_lease_ = false;
  EXPECT_EQ(run_daemon([](PipeSpool&) {}), "");
}

TEST_F(PipeSpoolTest, UnspooledBytesLeaveNoGap) {
  file_size_limit_ = rlim_t{1} << 30;
  EXPECT_EQ(run_daemon([this](PipeSpool& spool) { start_append(spool, "aba"); }), "aba");
}

}  // namespace
}  // namespace banyan::os
