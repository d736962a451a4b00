// What the PMI-1 and PMIx servers of one job share on a node: the ranks' states, fences and files.
#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <map>
#include <set>

#include "core/base/scheduler.hpp"
#include "core/groups/remote_jobs.hpp"
#include "core/job/failure_policy.hpp"
#include "core/job/job_table.hpp"
#include "core/names/name_client.hpp"
#include "core/store/record_copies.hpp"
#include "core/store/segment.hpp"
#include "os/io/temporary_path.hpp"
#include "wire/child_job_generated.h"
#include "wire/frame.hpp"
#include "wire/job_generated.h"

namespace banyan {
struct Node;
}  // namespace banyan

namespace banyan::pmi {

enum class Protocol : uint8_t { kPmi1, kPmix };

// For a message, such as "ranks 0-3 of job 4711".
std::string describe_remote_ranks(JobId job_id, const IndexSet& ranks);

class JobContext {
 public:
  // May run inline. Never runs after the context is destroyed.
  using Continuation = std::function<void(bool has_succeeded)>;
  struct FenceOptions {
    bool is_mpi_library = true;
    bool follows_mpi_init = false;  // even if it is the first fence
    uint64_t tag = 0;               // fences with different tags do not match
    // False once the caller no longer waits. A lost rank then does not end the job.
    std::function<bool()> is_awaited = [] { return true; };
  };

  // Throws std::system_error if the job has no store.
  JobContext(asio::io_context& io_context, Node& node, const Job& job);

  asio::io_context& get_io_context() const { return io_context_; }
  Scheduler& get_scheduler() const;
  const Job& get_job() const { return job_; }
  NodeIndex get_node_index() const;
  // The PMI-1 KVS name and the PMIx namespace. Other users cannot guess it.
  const std::string& get_job_name() const { return job_name_; }
  const Segment& get_segment() const;
  // Ranks get this variable unless the user has set `name` for them.
  void add_default_variable(std::string_view name, std::string_view value);
  std::span<const std::string> get_default_variables() const { return default_variables_; }

  // A rank may run several MPI programs in turn, and use both protocols at once.
  void initialize_rank(Rank rank, Protocol protocol);
  // The current program of `rank` may wait, outside any fence, until every local rank has
  // initialized as often. This is always assumed of a rank's first program.
  void require_local_ranks(Rank rank);
  void finalize_rank(Rank rank, Protocol protocol);
  bool has_session(Rank rank, Protocol protocol) const {
    return sessions_.contains({rank, protocol});
  }
  void abort_rank(Rank rank, int exit_code, std::string_view message);
  // A rank of any node has aborted.
  void handle_abort(const wire::AbortPendingT& abort);
  // The connection of the program of `rank` has closed, while its wrapper may still run.
  void disconnect_rank(Rank rank);
  // Call it before initialize_rank. No fence of `rank` is confirmed once `pid` terminates.
  void set_program_pid(Rank rank, pid_t pid);
  // The process of `rank` and its descendants, parents first, and then the daemon's orphans. All
  // descendants of the daemon while the rank's pid is unknown: a rank can connect before its spawn
  // is reported.
  std::vector<pid_t> list_rank_processes(Rank rank) const;
  void detach_rank(Rank rank);
  // Whether `rank` has yet to initialize or to finalize.
  bool is_unfinished(Rank rank) const {
    return active_ranks_.contains(rank) || get_initialization_count(rank) == 0;
  }
  // Only the first call has an effect.
  void abort_job(int exit_status, std::string reason, bool follows_early_death = false);
  // Call it after a change of Job::exited_local_ranks.
  void check_ended_ranks();
  // A local rank has read kParentPortKey, and connects to the parent next.
  void record_parent_port_read() { has_read_parent_port_ = true; }

  // No fence drops the value. If the store refuses it, this node's next fence ends the job.
  void put_value(Rank rank, std::string_view key, ByteSpan value);
  // Every fence that this node enters from now on brings all its values to every node.
  void disable_streaming();
  // MPI libraries ignore the status of their first barrier, so a failure ends the job instead. Only
  // if continues_after_deaths() does a later fence, or any of another client, complete with a
  // failure.
  void enter_fence(Rank rank, const IndexSet& participants, Continuation on_completed,
                   const FenceOptions& options);
  // Likewise for `members` of several jobs, of which the others then have `values`.
  void enter_group_fence(Rank rank, const GroupMembers& members, std::vector<GroupValue> values,
                         Continuation on_completed, const FenceOptions& options);
  // Brings the records of stale ranks (StoreReader::is_stale) up to date. `on_fetched` runs like a
  // Continuation, with those of copied_owners for which the store has no space.
  void fetch_ranks(Rank reader, const IndexSet& owners, const IndexSet& copied_owners,
                   FetchCompletion on_fetched);
  bool continues_after_deaths() const { return banyan::continues_after_deaths(job_.spec); }

  // Starts a child job for request.rank. `on_result` never runs inline, after that rank has ended,
  // or after the context is destroyed.
  void spawn_job(wire::SpawnRequestT request,
                 std::function<void(const wire::SpawnResultT&)> on_result);
  // As in ChildConnected.
  void report_parent_connection();

  // As in RemoteJobs and NameClient. A completion runs like a Continuation.
  void watch_job(JobId remote_job_id, RemoteJobs::Completion completion);
  void set_value_retention(JobId remote_job_id, ValueRetention retention);
  void access_names(Rank rank, wire::NameRequestT request, NameClient::Completion completion);

  // Never delivers inline. `node` may be this one.
  void send_to_node(NodeIndex node, Frame frame);
  // Adds `text` to the output of `rank`. Returns false if that goes to a file.
  bool write_output(Rank rank, bool is_stderr, std::string text);

  // Holds the MPI library's session and shared memory files.
  const std::string& get_session_directory() const { return session_directory_; }
  // May be repeated. Throws std::system_error.
  void create_session_directory();
  // `path` is removed when the job's last local rank ends. A failure ends the job.
  void add_temporary_path(const std::string& path);
  void remove_temporary_files() const;

 private:
  uint32_t get_initialization_count(Rank rank) const;
  // Returns false if it has handled the call instead.
  bool can_enter_fence(Rank rank, const Continuation& on_completed, const FenceOptions& options);
  void update_waiting_ranks();
  void report_full_store();
  void report_abort();
  void report_lost_ranks(const IndexSet& lost_ranks);
  void handle_outcome(Status status, const IndexSet& lost_ranks, const FenceOptions& options,
                      const Continuation& on_completed);

  asio::io_context& io_context_;
  Node& node_;
  const Job& job_;
  std::string job_name_;
  std::string session_directory_ = os::make_mpi_directory_path();
  bool has_created_session_directory_ = false;
  std::vector<std::string> default_variables_;
  std::map<Rank, uint32_t> initialization_counts_;
  std::map<Rank, uint32_t> pmi1_session_counts_;
  uint32_t required_pmi1_session_count_ = 0;
  std::set<std::pair<Rank, Protocol>> sessions_;  // initialized, and not finalized since
  IndexSet active_ranks_;                         // with any session
  std::optional<wire::AbortPendingT> first_abort_;
  bool is_abort_reported_ = false;
  IndexSet earlier_ranks_;  // whose programs were ending before this node knew of first_abort_
  Timer abort_timer_;
  bool is_aborted_ = false;
  bool has_completed_fence_ = false;
  bool has_refused_put_ = false;
  bool has_read_parent_port_ = false;
  std::map<std::string, os::TemporaryPath> paths_;
  std::shared_ptr<JobContext*> handle_ = std::make_shared<JobContext*>(this);  // held weakly
};

}  // namespace banyan::pmi
