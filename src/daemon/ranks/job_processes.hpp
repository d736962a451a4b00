// One job's processes on this node, from the check of its programs to on_job_drained:
//
//   kPreparing           until start_ranks
//   kRunning             until every rank that was executed has exited
//   kAwaitingOutput      while a descendant holds a rank's stdout or stderr, for at most
//                        JobSpec.filter_timeout_ms, and then for a grace period while any is left.
//                        Those that end_ranks has signalled have until SIGKILL
//   kAwaitingFilters     the others are killed, and the filters, which SIGKILL spares like any
//   signal,
//                        get the rest of that timeout, or a final grace period
//   kKillingDescendants  until none of the job's orphans is left
//   kFlushingOutput      until what the pipes hold is reported
//   kDrained
#pragma once

#include <asio/steady_timer.hpp>
#include <memory>
#include <vector>

#include "daemon/broadcast/file_broadcaster.hpp"
#include "daemon/inspection/out_of_memory_watch.hpp"
#include "daemon/output/output_file_writer.hpp"
#include "daemon/output/output_pipe.hpp"
#include "daemon/ranks/job_descendants.hpp"
#include "daemon/ranks/rank_spawner.hpp"
#include "daemon/spawn_pool.hpp"
#include "os/process/termination.hpp"

namespace banyan {

// What the jobs of one daemon share.
struct RankHostContext {
  RankHostContext(asio::io_context& io_context, RankEvents& events, NodeIndex node)
      : io_context(io_context), events(events), node(node) {}

  asio::io_context& io_context;
  RankEvents& events;
  NodeIndex node;
  uint32_t machine_node_count = 1;
  size_t descriptor_load = 0;  // the jobs that are not drained, plus their ranks and cached files
  std::vector<std::weak_ptr<class JobProcesses>> jobs_with_cached_files;
  size_t spawning_count = 0;
  NodeEnvironment node_environment;
  std::vector<RankFrontEnd*> front_ends;
  OutputFlowControl flow_control;
  std::shared_ptr<JobDescendants::ActiveTags> active_tags =
      std::make_shared<JobDescendants::ActiveTags>();
  // Removed jobs stay here until they are drained, since their processes must still be reaped.
  std::vector<std::shared_ptr<class JobProcesses>> removed_jobs;
  OutOfMemoryWatch out_of_memory_watch{io_context};
  SpawnPool spawn_pool{io_context};
};

// The public functions are those of RankHost. The caller must hold a shared_ptr during each call,
// because an event may remove the job.
class JobProcesses : public std::enable_shared_from_this<JobProcesses> {
 public:
  JobProcesses(RankHostContext& context, const Job& job);

  // Before prepare_job. The directory is removed when the job is drained.
  void use_broadcast_files(std::shared_ptr<FileBroadcaster::Directory> directory);
  void prepare_job(RankHost::Completion completion);
  // Once prepare_job has completed.
  RankSpawner& get_spawner() { return *spawner_; }
  void start_ranks(RankHost::Completion completion, bool uses_idle_policy);
  void signal_ranks(int signal_number);
  void end_ranks(int signal_number);
  bool has_unkilled_ranks() const;
  void poll_ranks(const IndexSet& ranks);
  void set_session_pid(Rank rank, RankInterface interface, pid_t pid);
  bool has_terminating_rank(const IndexSet& ranks) const;
  void remove_job();
  // Passes their CPUs and GPUs to a spawned job, if this job has the same owner.
  void release_cpus_of_exited_ranks(JobId owner_id);
  void discard_file_output();
  bool has_unwritten_files() const { return file_writer_ && state_ != State::kDrained; }
  // With only the process ids, and the states of ranks that have no process.
  std::vector<RankProcess> list_ranks() const;

 private:
  enum class State {
    kPreparing,
    kRunning,
    kAwaitingOutput,
    kAwaitingFilters,
    kKillingDescendants,
    kFlushingOutput,
    kDrained
  };

  struct RunningProcess {
    RunningProcess(asio::io_context& io_context, os::Process spawned)
        : process(std::move(spawned)), pidfd(io_context) {}
    ~RunningProcess() { pidfd.release(); }

    os::Process process;
    asio::posix::stream_descriptor pidfd;
  };

  struct SessionProcess {
    os::ProcessIdentity identity;
    bool has_ended = false;  // at the last poll
  };

  struct LocalRank {
    Rank rank = 0;
    bool is_attached = false;
    bool has_exited = false;           // or has been reported by on_rank_crashed
    bool is_dumping_core = false;      // or releasing its memory after a failure
    bool is_exit_deferred = false;     // by a front end, or while is_awaiting_program
    bool is_awaiting_program = false;  // its process has exited, and has_wrapped_program holds
    std::unique_ptr<RunningProcess> running;
    std::map<RankInterface, SessionProcess> sessions;
    std::vector<std::shared_ptr<OutputPipe>> pipes;
    // For the rank's children, in case the watchdog dies together with the daemon.
    std::optional<os::GroupKiller> group_killer;
  };

  // Wraps `function` so that it runs only if this object still exists, and keeps it alive
  // meanwhile.
  template <typename Function>
  auto bind_weakly(Function function) {
    return [weak_self = weak_from_this(), function = std::move(function)](auto&&... arguments) {
      if (const auto self = weak_self.lock()) {
        function(std::forward<decltype(arguments)>(arguments)...);
      }
    };
  }

  void add_descriptor_load();
  void remove_descriptor_load();
  void evict_cached_files();
  void prepare_ranks();
  void handle_prepare_result(const std::optional<LaunchError>& error);
  bool can_stage_rank() const;
  void schedule_staging();
  void stage_ranks();
  // Throws std::system_error.
  void stage_rank(uint32_t local_rank, std::vector<SpawnPool::Task>& tasks);
  void continue_start();
  void handle_spawn_result(LocalRank& local, RankSpawner::Result& result);
  void watch_rank(LocalRank& local, SpawnedRank spawned);
  void wait_for_exit(LocalRank& local);
  void handle_exit(LocalRank& local);
  void watch_pipe(LocalRank& local, RankStream source, OutputStream stream);
  void create_file_writer();
  void report_file_error(Rank rank, int error_number);
  void fail_start(LocalRank& local, const LaunchError& error);
  void run_completion(const std::optional<LaunchError>& error);
  void detach_rank(LocalRank& local);
  // Returns whether a front end has yet to handle requests of the rank. report_exit follows then.
  bool flush_requests(LocalRank& local);
  bool defer_exit(LocalRank& local);
  void report_exit(LocalRank& local, bool may_defer = true);
  void mark_exited(LocalRank& local);
  void end_core_dumps();
  void wait_for_suspension() const;
  std::vector<pid_t> list_running_pids() const;
  // Whether the job is being ended, and a process below the rank's own has an open session. It may
  // need that for a checkpoint, so the rank lives on if the signal kills only the wrapper.
  bool has_wrapped_program(const LocalRank& local) const;
  // Polls for the end of such programs, and for orphans that lack the signal.
  void schedule_ending_poll();
  void schedule_termination_poll();
  void poll_session(LocalRank& local, RankInterface interface);
  void end_session(LocalRank& local, RankInterface interface, bool has_successor);
  void poll_core_dump(LocalRank& local);
  void report_pending_writes();
  bool is_out_of_memory(int exit_code, int signal_number) const;

  bool is_killed() const { return group_state_ == JobDescendants::GroupState::kKilled; }
  void set_group_state(JobDescendants::GroupState state);
  void advance_state();
  void poll_descendants(std::chrono::milliseconds delay);
  // These three return whether to wait further. If not, they have reported what is cut short.
  bool await_descendants();
  bool await_output();
  bool await_filters();
  // Passes the signal that ends the job to the background writers of ranks that have exited.
  void schedule_writer_signal(int signal_number);
  void start_final_grace_period();
  // Once per name.
  void report_kill(const std::string& name, const std::string& text);
  void report_timeout(Rank rank, const std::string& action);
  // A rank whose stdout or stderr is still open for writing.
  const LocalRank* find_rank_with_writer() const;
  void kill_descendants(std::chrono::milliseconds retry_delay);

  RankHostContext& context_;
  const Job* job_;  // nullptr once removed, after which nothing is reported
  JobId job_id_;
  std::shared_ptr<RankSpawner> spawner_;
  std::shared_ptr<FileBroadcaster::Directory> broadcast_directory_;
  std::vector<LocalRank> ranks_;  // indexed by local rank; never resized
  State state_ = State::kPreparing;
  RankHost::Completion completion_;  // of prepare_job or start_ranks, while that is in progress
  std::vector<int> sent_signals_;    // repeated for ranks executed later; no duplicates
  std::optional<LaunchError> start_error_;
  Rank failed_rank_ = 0;          // of start_error_
  uint32_t next_local_rank_ = 0;  // to be staged
  bool uses_idle_policy_ = false;
  bool is_staging_scheduled_ = false;
  size_t descriptor_load_ = 0;   // this job's part of that in context_
  size_t cached_file_load_ = 0;  // included in descriptor_load_
  uint32_t spawning_count_ = 0;
  uint32_t running_count_ = 0;
  uint32_t open_pipe_count_ = 0;
  std::shared_ptr<OutputFileWriter> file_writer_;  // null until a pipe needs it
  std::optional<JobDescendants> descendants_;      // from kRunning to kKillingDescendants
  std::chrono::milliseconds filter_timeout_;
  // Since the last exit, without backpressure and suspension.
  std::chrono::milliseconds waiting_time_{};
  // The backpressure that counts for background writers, but not for filters.
  std::chrono::milliseconds blocked_time_{};
  // The part of it in which a background writer existed. A filter that closes its descriptors one
  // by one at its exit resembles one for a moment, which must not charge it with the earlier time.
  std::chrono::milliseconds writer_blocked_time_{};
  size_t late_output_bytes_ = 0;                  // read since the last exit
  std::chrono::milliseconds last_writer_time_{};  // the sum of both times at the last holder
  std::set<std::string> reported_names_;          // of killed descendants
  JobDescendants::GroupState group_state_{};      // of the running ranks
  bool is_suspended_ = false;
  bool is_ending_poll_scheduled_ = false;
  bool is_in_final_grace_period_ = false;  // after SIGKILL, or the timeout of kAwaitingOutput
  std::optional<std::chrono::steady_clock::time_point> last_exit_time_;
  asio::steady_timer timer_;
  asio::steady_timer writer_signal_timer_{context_.io_context};
  asio::steady_timer ending_timer_{context_.io_context};
  asio::steady_timer termination_timer_{context_.io_context};
};

}  // namespace banyan
