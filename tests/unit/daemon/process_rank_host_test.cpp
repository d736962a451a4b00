#include "daemon/ranks/process_rank_host.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/wait.h>

#include <asio/executor_work_guard.hpp>
#include <csignal>
#include <filesystem>

#include "os/io/io.hpp"
#include "os/process/descendants.hpp"
#include "os/process/process.hpp"

namespace banyan {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr NodeIndex kNode = 1;

// What the host has reported about one job.
struct JobRecord {
  std::map<Rank, std::string> stdout_texts;
  std::map<Rank, std::string> stderr_texts;
  std::map<Rank, RankExit> exits;
  std::vector<std::string> events;
  bool is_drained = false;
};

wire::JobSpecT make_spec(JobId job_id, uint32_t rank_count, const std::string& script) {
  wire::JobSpecT spec;
  spec.job_id = job_id;
  spec.map = {wire::MapBlock(kNode, 1, rank_count)};
  spec.environment = {"PATH=/bin:/usr/bin"};
  spec.programs.push_back(std::make_unique<wire::ProgramT>());
  spec.programs[0]->ranks = {wire::IndexRange(0, rank_count)};
  spec.programs[0]->arguments = {"bash", "-c", script};
  return spec;
}

bool process_exists(const std::string& pid_text) { return ::kill(std::stoi(pid_text), 0) == 0; }

class ProcessRankHostTest : public testing::Test, public RankEvents, public RankFrontEnd {
 protected:
  ProcessRankHostTest() { host_.add_front_end(*this); }
  ~ProcessRankHostTest() override { os::kill_descendants(); }

  void on_rank_initialized(JobId, Rank, RankInterface) override {}
  void on_rank_finalized(JobId, Rank, RankInterface) override {}
  void on_rank_aborted(JobId, Rank, int, const std::string&) override {}
  void on_rank_exited(JobId job_id, Rank rank, RankExit exit) override {
    EXPECT_TRUE(records_[job_id].exits.emplace(rank, exit).second);
    record_event(job_id, "exit");
  }
  void on_rank_output(JobId job_id, Rank rank, bool is_stderr, Bytes data) override {
    auto& texts = is_stderr ? records_[job_id].stderr_texts : records_[job_id].stdout_texts;
    texts[rank] += as_string_view(data.get_span());
    record_event(job_id, data.empty() ? "end of partial line" : "output");
  }
  void on_output_lost(JobId, Rank, const std::string& cause) override {
    EXPECT_TRUE(std::exchange(expects_lost_output_, false)) << cause;
  }
  void on_job_drained(JobId job_id) override {
    record_event(job_id, "drained");
    records_[job_id].is_drained = true;
  }
  void attach_rank(const Job& job, Rank, RankInheritance& inheritance) override {
    inheritance.descriptors = inheritance_.descriptors;
    inheritance.environment = inheritance_.environment;
    inheritance.standard_input = inheritance_.standard_input;
    record_event(job.id, "attach");
  }
  void detach_rank(JobId job_id, Rank) override { record_event(job_id, "detach"); }

  void record_event(JobId job_id, const std::string& event) {
    EXPECT_FALSE(records_[job_id].is_drained) << event;
    records_[job_id].events.push_back(event);
    if (on_event_) on_event_(event);
  }

  void run_until(const std::function<bool()>& condition) {
    const auto deadline = std::chrono::steady_clock::now() + seconds(30);
    while (!condition()) {
      if (std::chrono::steady_clock::now() > deadline) throw std::runtime_error("timeout");
      io_context_.run_one_for(milliseconds(10));
    }
  }

  // Prepares the job and, if that succeeds, starts it.
  std::optional<LaunchError> start_job(const wire::JobSpecT& spec, int early_signal_number = 0) {
    const Job& job = *job_table_.add_job(spec);
    std::vector<std::optional<LaunchError>> results;
    const auto record_result = [&](const auto& error) { results.push_back(error); };
    host_.prepare_job(job, record_result);
    run_until([&] { return results.size() == 1; });
    if (results[0]) return results[0];
    host_.start_ranks(job, record_result);
    if (early_signal_number != 0) host_.signal_ranks(job.id, early_signal_number);
    run_until([&] { return results.size() == 2; });
    return results[1];
  }

  void run_until_drained() {
    run_until([this] { return record_.is_drained; });
  }

  // Returns rank 0's stdout once it ends with a newline.
  std::string wait_for_line(JobId job_id = 1) {
    run_until([&] { return records_[job_id].stdout_texts[0].ends_with('\n'); });
    return records_[job_id].stdout_texts[0];
  }

  asio::io_context io_context_;
  asio::executor_work_guard<asio::io_context::executor_type> work_{io_context_.get_executor()};
  JobTable job_table_{kNode};
  std::map<JobId, JobRecord> records_;
  JobRecord& record_ = records_[1];
  bool expects_lost_output_ = false;
  RankInheritance inheritance_;
  std::function<void(const std::string&)> on_event_;
  ProcessRankHost host_{io_context_, *this, kNode};
};

TEST_F(ProcessRankHostTest, SetsVariablesOnceAndOverridesInheritedOnes) {
  auto spec = make_spec(1, 5, "");
  spec.programs[0]->arguments = {"env"};
  spec.map = {wire::MapBlock(0, 1, 3), wire::MapBlock(kNode, 1, 2)};
  spec.member_index = 7;
  spec.environment = {"BANYAN_RANK=99", "BANYAN_RANKS=kept", "NAME=job"};
  inheritance_.environment = {"NAME=front end"};
  ASSERT_FALSE(start_job(spec));
  run_until_drained();
  std::string text = record_.stdout_texts[4];
  const size_t offset = text.find("BANYAN_VARIABLE_ORIGINS=");
  ASSERT_NE(offset, std::string::npos);
  text.erase(offset, text.find('\n', offset) + 1 - offset);
  const auto python_directory =
      std::filesystem::canonical("/proc/self/exe").parent_path().parent_path() /
      "share/banyan/python";
  EXPECT_EQ(text,
            "NAME=front end\nBANYAN_RANK=4\nOMPI_COMM_WORLD_RANK=4\nPALS_RANKID=4\n"
            "BANYAN_LOCAL_RANK=1\n"
            "OMPI_COMM_WORLD_LOCAL_RANK=1\nOMPI_COMM_WORLD_NODE_RANK=1\nMPI_LOCALRANKID=1\n"
            "PALS_LOCAL_RANKID=1\nPMI_LOCAL_RANK=1\n"
            "BANYAN_SIZE=5\nOMPI_COMM_WORLD_SIZE=5\nBANYAN_LOCAL_SIZE=2\n"
            "OMPI_COMM_WORLD_LOCAL_SIZE=2\nMPI_LOCALNRANKS=2\nPALS_LOCAL_SIZE=2\nPMI_LOCAL_SIZE=2\n"
            "BANYAN_NODE_INDEX=1\nPALS_NODEID=1\nPALS_DEPTH=1\n"
            "BANYAN_MEMBER_INDEX=7\nBANYAN_JOB_ID=1\nBANYAN_DAEMON_PID=" +
                std::to_string(::getpid()) +
                "\nBANYAN_RANKS=kept\nOMPI_MCA_ess_base_stream_buffering=0\n"
                "OMPI_MCA_ompi_stream_buffering=0\nGFORTRAN_UNBUFFERED_PRECONNECTED=y\n"
                "PYTHONUNBUFFERED=1\nPYTHONPATH=" +
                python_directory.string() + "\n");
}

TEST_F(ProcessRankHostTest, PassesFrontEndDescriptors) {
  auto pipe = os::create_pipe();
  inheritance_.descriptors = {
      {"CHANNEL", std::make_shared<os::FileDescriptor>(std::move(pipe.write_end))}};
  ASSERT_FALSE(start_job(make_spec(1, 1, "exec 3>/dev/null; echo hello >&$CHANNEL")));
  inheritance_ = {};
  EXPECT_EQ(os::read_to_end(pipe.read_end.get()), "hello\n");
}

TEST_F(ProcessRankHostTest, PollReportsOutputThenExitWithoutTheEventLoop) {
  ASSERT_FALSE(start_job(make_spec(1, 1, "echo $$; kill -STOP $$; printf partial >&2; exit 5")));
  const pid_t pid = std::stoi(wait_for_line());
  ASSERT_EQ(::waitpid(pid, nullptr, WUNTRACED), pid);
  host_.poll_ranks(1, IndexSet::from_indexes({0}));
  EXPECT_TRUE(record_.exits.empty());
  host_.signal_ranks(1, SIGCONT);
  ASSERT_TRUE(os::wait_until_readable(os::open_pidfd(pid).get(), seconds(10)));
  host_.poll_ranks(1, IndexSet::from_indexes({0}));
  EXPECT_THAT(record_.events, ElementsAre("attach", "output", "output", "end of partial line",
                                          "detach", "exit", "drained"));
  EXPECT_EQ(record_.stderr_texts[0], "partial");
  EXPECT_EQ(record_.exits[0].exit_code, 5);
}

TEST_F(ProcessRankHostTest, PrepareNamesWhatIsMissing) {
  auto spec = make_spec(1, 1, "");
  spec.programs[0]->arguments = {"no-such-program"};
  auto error = start_job(spec).value();
  EXPECT_EQ(error.exit_status, kNotFoundStatus);
  EXPECT_THAT(error.reason, HasSubstr("no-such-program"));

  spec.job_id = 2;
  spec.programs[0]->arguments = {"/etc/passwd"};
  EXPECT_EQ(start_job(spec).value().exit_status, kNotExecutableStatus);

  spec.job_id = 3;
  spec.working_directory = "/no-such-directory";
  error = start_job(spec).value();
  EXPECT_EQ(error.exit_status, kLaunchFailureStatus);
  EXPECT_THAT(error.reason, HasSubstr("/no-such-directory"));
}

TEST_F(ProcessRankHostTest, FailedExecutionStopsTheStartAndDrains) {
  auto spec = make_spec(1, 100, std::string(size_t{4} << 20, ' '));  // execve fails with E2BIG
  spec.programs.insert(spec.programs.begin(), std::move(make_spec(1, 2, "sleep 60").programs[0]));
  const auto error = start_job(spec).value();
  EXPECT_EQ(error.exit_status, kNotExecutableStatus);
  EXPECT_THAT(error.reason, HasSubstr("rank 2"));
  host_.signal_ranks(1, SIGTERM);
  run_until_drained();
  EXPECT_EQ(record_.exits.size(), 2U);
  EXPECT_LT(std::ranges::count(record_.events, "attach"), 100);
  EXPECT_EQ(std::ranges::count(record_.events, "attach"),
            std::ranges::count(record_.events, "detach"));
}

TEST_F(ProcessRankHostTest, StagingErrorFailsTheStart) {
  on_event_ = [&](const std::string& event) {
    if (event == "attach" && record_.events.size() == 3) {
      throw std::system_error(EMFILE, std::generic_category());
    }
  };
  EXPECT_EQ(start_job(make_spec(1, 4, "true")).value().reason, "rank 2: Too many open files");
  run_until_drained();
  EXPECT_TRUE(record_.exits.empty());
  EXPECT_EQ(std::ranges::count(record_.events, "detach"), 3);
}

TEST_F(ProcessRankHostTest, SignalReachesRanksThatAreExecutedLater) {
  ASSERT_FALSE(start_job(make_spec(1, 40, "sleep 60"), SIGTERM));
  run_until_drained();
  ASSERT_EQ(record_.exits.size(), 40U);
  for (const auto& [rank, exit] : record_.exits) EXPECT_EQ(exit.signal_number, SIGTERM) << rank;
}

TEST_F(ProcessRankHostTest, SignalReachesTheProcessGroup) {
  ASSERT_FALSE(start_job(make_spec(1, 1, "trap : USR1; sh -c 'echo; exec sleep 60'; exit $?")));
  wait_for_line();
  host_.signal_ranks(1, SIGUSR1);
  run_until_drained();
  EXPECT_EQ(record_.exits[0].exit_code, kSignalStatusBase + SIGUSR1);
}

TEST_F(ProcessRankHostTest, KillsASetsidGrandchildThatHoldsStdout) {
  auto spec = make_spec(1, 1, "env -i setsid sleep 60 & echo $!");
  spec.filter_timeout_ms = 1000;
  expects_lost_output_ = true;
  ASSERT_FALSE(start_job(spec));
  run_until_drained();
  EXPECT_FALSE(process_exists(record_.stdout_texts[0]));
  EXPECT_FALSE(expects_lost_output_) << "on_output_lost was not called";
}

TEST_F(ProcessRankHostTest, KeepsOutputThatAFilterWritesAfterTheRanksExit) {
  ASSERT_FALSE(start_job(make_spec(1, 1, "exec > >(sleep 0.05; cat); echo last")));
  run_until_drained();
  EXPECT_EQ(record_.stdout_texts[0], "last\n");
}

TEST_F(ProcessRankHostTest, ReapsOrphansWhileTheJobRuns) {
  ASSERT_FALSE(start_job(make_spec(1, 1, "(sleep 0.05 & echo $!); sleep 60")));
  const std::string orphan_pid = wait_for_line();
  run_until([&] { return !process_exists(orphan_pid); });
  EXPECT_TRUE(record_.exits.empty());
}

TEST_F(ProcessRankHostTest, LeavesTheOrphansOfOtherJobs) {
  const std::string script = "echo $(setsid -f sh -c 'echo $$; exec >&- 2>&-; sleep 60; true')";
  ASSERT_FALSE(start_job(make_spec(2, 1, script + "; sleep 60")));
  const std::string other_orphan_pid = wait_for_line(2);
  ASSERT_FALSE(start_job(make_spec(1, 1, script)));
  run_until_drained();
  run_until([this] { return !process_exists(record_.stdout_texts[0]); });
  EXPECT_TRUE(process_exists(other_orphan_pid));
}

TEST_F(ProcessRankHostTest, PauseHoldsBackOutputButNotExits) {
  host_.set_output_paused(true);
  ASSERT_FALSE(start_job(make_spec(1, 1, "echo text")));
  run_until([&] { return !record_.exits.empty(); });
  host_.signal_ranks(1, SIGKILL);
  io_context_.run_for(milliseconds(50));
  EXPECT_THAT(record_.events, ElementsAre("attach", "detach", "exit"));
  host_.set_output_paused(false);
  run_until_drained();
  EXPECT_EQ(record_.stdout_texts[0], "text\n");
}

TEST_F(ProcessRankHostTest, SilentJobDrainsWhilePaused) {
  host_.set_output_paused(true);
  ASSERT_FALSE(start_job(make_spec(1, 3, "true")));
  run_until_drained();
  EXPECT_EQ(record_.exits.size(), 3U);
}

TEST_F(ProcessRankHostTest, SustainedBackpressureStarvesNoRank) {
  on_event_ = [this](const std::string&) { host_.set_output_paused(true); };
  ASSERT_FALSE(start_job(make_spec(1, 8, "yes")));
  for (int resume_count = 0; resume_count < 400 && record_.stdout_texts.size() < 8;
       ++resume_count) {
    host_.set_output_paused(false);
    io_context_.run_for(milliseconds(10));
  }
  EXPECT_EQ(record_.stdout_texts.size(), 8U);
}

TEST_F(ProcessRankHostTest, RemovalFromAnEventKillsAndReapsWithoutReporting) {
  on_event_ = [this](const std::string& event) {
    if (event == "output") host_.remove_job(1);
  };
  ASSERT_FALSE(start_job(make_spec(1, 1, "setsid sleep 60 & printf partial; sleep 60")));
  siginfo_t info{};
  run_until([&] { return ::waitid(P_ALL, 0, &info, WEXITED | WNOHANG | WNOWAIT) != 0; });
  io_context_.run_for(milliseconds(20));
  EXPECT_THAT(record_.events, ElementsAre("attach", "output", "detach"));
}

}  // namespace
}  // namespace banyan
