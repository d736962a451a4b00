// The boundary between the job protocol and a node's rank processes, real or simulated.
#pragma once

#include <chrono>
#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/job/job_table.hpp"
#include "wire/bytes.hpp"
#include "wire/job_generated.h"
#include "wire/rank_status_generated.h"

namespace banyan {

// As in wire::JobRefused.
struct RankShortage {
  wire::ShortageKind kind;
  uint32_t max_rank_count;
};

struct LaunchError {
  int exit_status;     // kLaunchFailureStatus, kNotExecutableStatus or kNotFoundStatus
  std::string reason;  // without the host, which the root adds
  std::optional<RankShortage> shortage;  // only from prepare_job; the queue places the job again
};

struct RankExit {
  int exit_code = 0;
  int signal_number = 0;  // non-zero if a signal ended the process
  bool is_out_of_memory = false;
  // Both include the descendants that the rank has waited for.
  std::chrono::microseconds cpu_time{};
  uint64_t peak_memory_bytes = 0;
};

// As in wire::StackGroup.
struct RankStack {
  std::vector<std::string> frames;
  std::string error;

  auto operator<=>(const RankStack&) const = default;
};

// As in wire::NodeRanks.
struct RankProcess {
  Rank rank = 0;
  int pid = 0;
  int program_pid = 0;
  wire::RankState state = wire::RankState::Unknown;
  std::optional<RankStack> stack;
};

// For the stacks of all ranks of a node.
inline constexpr std::chrono::seconds kStackTraceTimeout{25};

// What the job protocol learns about local ranks. Events of removed jobs are ignored.
class RankEvents {
 public:
  virtual ~RankEvents() = default;
  virtual void on_rank_initialized(JobId job_id, Rank rank, RankInterface interface) = 0;
  virtual void on_rank_finalized(JobId job_id, Rank rank, RankInterface interface) = 0;
  virtual void on_rank_aborted(JobId job_id, Rank rank, int exit_code,
                               const std::string& message) = 0;
  // Reported after the requests that the rank wrote before its exit have been handled.
  virtual void on_rank_exited(JobId job_id, Rank rank, RankExit exit) = 0;
  // Repeats while a core dump or the release of memory delays on_rank_exited of a failed rank. The
  // rank's requests have been handled. `exit` has no resource usage.
  virtual void on_rank_crashed(JobId /*job_id*/, Rank /*rank*/, RankExit /*exit*/) {}
  // The process of a session has terminated without finalizing it, and the rank's exit cannot be
  // reported yet. The session's requests have been handled, and the host forgets the process.
  // has_successor: another process of the rank is opening a session.
  virtual void on_session_terminated(JobId /*job_id*/, Rank /*rank*/, RankInterface /*interface*/,
                                     bool /*has_successor*/) {}
  // Repeats while any process of a job that is being ended dumps core.
  virtual void on_core_dump_pending(JobId /*job_id*/) {}
  // Repeats while a write to an output file is in progress.
  virtual void on_file_output_pending(JobId /*job_id*/) {}
  // `data` is as in wire::RankOutput.
  virtual void on_rank_output(JobId job_id, Rank rank, bool is_stderr, Bytes data) = 0;
  // Fails the job without ending it.
  virtual void on_output_lost(JobId job_id, Rank rank, const std::string& cause) = 0;
  // `text` omits the host, and values that differ between nodes: the root merges equal texts.
  virtual void on_job_warning(JobId /*job_id*/, const std::string& /*text*/) {}
  // Follows every start_ranks, also a failed one: all started ranks have exited, their remaining
  // descendants are killed and all their output is reported.
  virtual void on_job_drained(JobId job_id) = 0;
};

class RankHost {
 public:
  // May run inline. Never runs after remove_job.
  using Completion = std::function<void(const std::optional<LaunchError>&)>;
  using InspectionCompletion = std::function<void(const std::vector<RankProcess>&)>;

  virtual ~RankHost() = default;
  // Checks the programs and the working directory. Executes nothing.
  virtual void prepare_job(const Job& job, Completion completion) = 0;
  // After prepare_job: the port that rank 0's node has reserved for JobSpec.framework, or else 0.
  virtual uint16_t get_rendezvous_port(JobId /*job_id*/) { return 0; }
  // Before start_ranks, on every node of a job that has such a port.
  virtual void set_rendezvous_port(const Job& /*job*/, uint16_t /*port*/) {}
  // Completes when every local rank has been executed, or at the first failure.
  virtual void start_ranks(const Job& job, Completion completion) = 0;
  // Also applies to ranks that start_ranks has not reached yet. Spares core dumps.
  virtual void signal_ranks(JobId job_id, int signal_number) = 0;
  // Likewise, for the signal that ends the job. The caller sends SIGKILL after the kill timeout.
  // SIGKILL as `signal_number` also ends core dumps.
  virtual void end_ranks(JobId job_id, int signal_number) { signal_ranks(job_id, signal_number); }
  // Whether SIGKILL would end a local rank, or a program in its process group that has outlived it
  // since end_ranks.
  virtual bool has_unkilled_ranks(JobId /*job_id*/) { return false; }
  // Reports, before it returns, the exit of each local rank in `ranks` that has already terminated.
  virtual void poll_ranks(JobId job_id, const IndexSet& ranks) = 0;
  // Names the process of a session, unless that has one that still runs. 0: it has been finalized.
  virtual void set_session_pid(JobId /*job_id*/, Rank /*rank*/, RankInterface /*interface*/,
                               int /*pid*/) {}
  // Whether the process of a local rank in `ranks`, or that of one of its sessions, no longer runs,
  // although no event has reported that yet.
  virtual bool has_terminating_rank(JobId /*job_id*/, const IndexSet& /*ranks*/) { return false; }
  // Returns 0 unless `rank` has a process.
  virtual int find_rank_pid(JobId /*job_id*/, Rank /*rank*/) { return 0; }
  // One entry per local rank, in order. `completion` may run inline, and after remove_job.
  virtual void inspect_ranks(JobId /*job_id*/, bool /*has_stacks*/,
                             const InspectionCompletion& completion) {
    completion({});
  }
  // While paused, ranks' pipes are not read.
  virtual void set_output_paused(bool is_paused) = 0;
  // The same for one job, independently.
  virtual void set_job_output_paused(JobId /*job_id*/, bool /*is_paused*/) {}
  // Kills what remains of the job and releases its resources.
  virtual void remove_job(JobId job_id) = 0;
};

}  // namespace banyan
