#include "pmi/job_context.hpp"

#include <fmt/format.h>
#include <sys/stat.h>

#include "core/job/job_family.hpp"
#include "core/node.hpp"
#include "os/io/system_error.hpp"
#include "os/process/descendants.hpp"
#include "os/process/termination.hpp"
#include "pmi/job_name.hpp"
#include "rank_abi/rank_protocol.hpp"

namespace banyan::pmi {
namespace {

// An MPI library aborts when a peer disappears, which it can notice before that peer's daemon does.
// The delay makes the peer's exit the job's first cause. Meanwhile all nodes learn of the abort,
// and report it ahead of any exit that had not begun by then.
constexpr std::chrono::milliseconds kAbortReportDelay{250};

}  // namespace

std::string describe_remote_ranks(JobId job_id, const IndexSet& ranks) {
  // A wildcard for a job whose size nobody knows any longer.
  if (ranks.size() > kMaxNodeCount * kMaxRanksPerNode) return fmt::format("job {}", job_id);
  return fmt::format("rank{} {} of job {}", ranks.size() == 1 ? "" : "s", ranks.to_short_string(),
                     job_id);
}

JobContext::JobContext(asio::io_context& io_context, Node& node, const Job& job)
    : io_context_(io_context),
      node_(node),
      job_(job),
      job_name_(format_job_name(job.id, job.spec.name_secret)),
      abort_timer_(node.mesh.get_scheduler()) {}

Scheduler& JobContext::get_scheduler() const { return node_.mesh.get_scheduler(); }

NodeIndex JobContext::get_node_index() const { return node_.mesh.get_self(); }

const Segment& JobContext::get_segment() const { return *node_.store.get_segment(job_.id); }

void JobContext::add_default_variable(std::string_view name, std::string_view value) {
  default_variables_.push_back(fmt::format("{}={}", name, value));
}

void JobContext::initialize_rank(Rank rank, Protocol protocol) {
  sessions_.emplace(rank, protocol);
  earlier_ranks_.erase(rank);
  if (!continues_after_deaths()) node_.fence.skip_background(job_.id);
  active_ranks_.insert(rank);
  ++initialization_counts_[rank];
  if (protocol == Protocol::kPmi1) ++pmi1_session_counts_[rank];
  node_.job_runner.on_rank_initialized(job_.id, rank, RankInterface::kPmi);
  update_waiting_ranks();
  check_ended_ranks();
}

void JobContext::require_local_ranks(Rank rank) {
  required_pmi1_session_count_ = std::max(required_pmi1_session_count_, pmi1_session_counts_[rank]);
  check_ended_ranks();
}

void JobContext::finalize_rank(Rank rank, Protocol protocol) {
  sessions_.erase({rank, protocol});
  if (sessions_.contains({rank, Protocol::kPmi1}) || sessions_.contains({rank, Protocol::kPmix})) {
    return;
  }
  active_ranks_.erase(rank);
  node_.job_runner.on_rank_finalized(job_.id, rank, RankInterface::kPmi);
  update_waiting_ranks();
}

// In MPI_Init a node's ranks wait for each other before any of them enters a fence: MPICH 5 in
// shared memory, and PMIx clients in the OpenPMIx library.
void JobContext::update_waiting_ranks() {
  uint32_t min_count = UINT32_MAX;
  for (const Rank rank : job_.local_ranks.to_vector()) {
    min_count = std::min(min_count, get_initialization_count(rank));
  }
  IndexSet waiting_ranks;
  for (const Rank rank : active_ranks_.to_vector()) {
    if (get_initialization_count(rank) > min_count) waiting_ranks.insert(rank);
  }
  node_.fence.set_waiting_ranks(job_.id, waiting_ranks);
}

uint32_t JobContext::get_initialization_count(Rank rank) const {
  const auto entry = initialization_counts_.find(rank);
  return entry == initialization_counts_.end() ? 0 : entry->second;
}

void JobContext::abort_rank(Rank rank, int exit_code, std::string_view message) {
  is_aborted_ = true;
  if (!first_abort_) {
    const size_t size = std::min<size_t>(message.find('\n'), kMaxAbortMessageSize);
    const wire::AbortPendingT abort{.job_id = job_.id,
                                    .rank = rank,
                                    .exit_code = exit_code,
                                    .message = std::string(message.substr(0, size))};
    handle_abort(abort);
    node_.job_runner.report_pending_abort(abort);
  }
  earlier_ranks_.erase(rank);
  abort_timer_.start_unless_pending(kAbortReportDelay, [this] { report_abort(); });
}

void JobContext::handle_abort(const wire::AbortPendingT& abort) {
  if (first_abort_) return;
  first_abort_ = abort;
  for (const Rank rank : job_.local_ranks.to_vector()) {
    if (!node_.job_runner.is_rank_terminating(job_.id, rank)) continue;
    earlier_ranks_.insert(rank);
    // PMIx_Abort does not return, so this program has not aborted, and may have provoked the abort.
    // A PMI-1 program may have exited after an abort request that is still unread.
    if (rank == abort.rank || !sessions_.contains({rank, Protocol::kPmix})) continue;
    const pid_t wrapper_pid = node_.job_runner.find_rank_pid(job_.id, rank);
    if (wrapper_pid != 0 && !os::is_process_terminating(wrapper_pid)) {
      node_.job_runner.report_program_death(job_.id, rank);
    }
  }
}

void JobContext::set_program_pid(Rank rank, pid_t pid) {
  node_.job_runner.set_session_pid(job_.id, rank, RankInterface::kPmi, pid);
}

void JobContext::disconnect_rank(Rank rank) {
  if (!first_abort_ && active_ranks_.contains(rank)) earlier_ranks_.insert(rank);
}

std::vector<pid_t> JobContext::list_rank_processes(Rank rank) const {
  const pid_t pid = node_.job_runner.find_rank_pid(job_.id, rank);
  if (pid == 0) return os::list_descendants();
  std::vector<pid_t> pids = os::list_process_tree(pid);
  for (const pid_t orphan : os::list_live_orphans()) {
    std::ranges::copy(os::list_process_tree(orphan), std::back_inserter(pids));
  }
  return pids;
}

void JobContext::report_abort() {
  if (!first_abort_ || std::exchange(is_abort_reported_, true)) return;
  node_.job_runner.on_rank_aborted(job_.id, first_abort_->rank, first_abort_->exit_code,
                                   first_abort_->message);
}

void JobContext::detach_rank(Rank rank) {
  if (!earlier_ranks_.contains(rank)) report_abort();
}

void JobContext::abort_job(int exit_status, std::string reason, bool follows_early_death) {
  if (std::exchange(is_aborted_, true)) return;
  node_.job_runner.abort_job(job_.id, exit_status, std::move(reason), follows_early_death);
}

// A fence would find these ranks too, but a node's ranks also wait for each other without one:
// MPICH 5 in shared memory, and PMIx clients in the OpenPMIx library.
void JobContext::check_ended_ranks() {
  // The parent waits for the connection of rank 0. The root handles a death.
  if (has_parent_port(job_.spec) && !has_read_parent_port_ && job_.exited_local_ranks.contains(0) &&
      !job_.dead_local_ranks.contains(0)) {
    abort_job(EXIT_FAILURE, "MPI_Comm_spawn waits for rank 0, which exited without MPI_Init");
  }
  if ((active_ranks_ - job_.exited_local_ranks).empty()) return;
  IndexSet lost_ranks;
  for (const Rank rank : job_.exited_local_ranks.to_vector()) {
    if (get_initialization_count(rank) == 0 ||
        pmi1_session_counts_[rank] < required_pmi1_session_count_) {
      lost_ranks.insert(rank);
    }
  }
  if (!lost_ranks.empty()) report_lost_ranks(lost_ranks);
}

void JobContext::report_lost_ranks(const IndexSet& lost_ranks) {
  abort_job(EXIT_FAILURE,
            fmt::format("MPI ranks wait for rank{} {}, which already ended",
                        lost_ranks.size() == 1 ? "" : "s", lost_ranks.to_short_string()),
            /*follows_early_death=*/
            (job_.get_failed_ranks() | job_.dead_local_ranks).contains(lost_ranks));
}

void JobContext::put_value(Rank rank, std::string_view key, ByteSpan value) {
  has_refused_put_ |= node_.store.put_value(job_.id, rank, key, value, PutKind::kRequired) ==
                      Status::kLimitExceeded;
}

void JobContext::disable_streaming() { node_.fence.disable_streaming(job_.id); }

bool JobContext::can_enter_fence(Rank rank, const Continuation& on_completed,
                                 const FenceOptions& options) {
  // No fence counts a dead rank's entry, so its wrapper would wait for this caller for ever.
  if (job_.dead_local_ranks.contains(rank) && !job_.exited_local_ranks.contains(rank)) {
    node_.job_runner.cancel_pending_exit(job_.id, rank);
    handle_outcome(Status::kRanksLost, IndexSet::from_indexes({rank}), options, on_completed);
    return false;
  }
  // The store reports the put only to the rank's next fence, which may have been one of libbanyan.
  if (has_refused_put_) {
    report_full_store();
    return false;
  }
  // An error would pair the rank's later calls with the wrong fences.
  if (node_.fence.has_max_pending_fences(job_.id, rank)) {
    abort_job(EXIT_FAILURE, fmt::format("rank {} has more than {} pending fences", rank,
                                        kMaxPendingFencesPerRank));
    return false;
  }
  return true;
}

void JobContext::enter_fence(Rank rank, const IndexSet& participants, Continuation on_completed,
                             const FenceOptions& options) {
  if (!can_enter_fence(rank, on_completed, options)) return;
  node_.fence.enter_fence(
      job_.id, rank, participants,
      [handle = std::weak_ptr(handle_), options, on_completed = std::move(on_completed)](
          Status status, const IndexSet& lost_ranks) {
        if (const auto self = handle.lock()) {
          (*self)->handle_outcome(status, lost_ranks, options, on_completed);
        }
      },
      RankInterface::kPmi, options.tag);
}

void JobContext::enter_group_fence(Rank rank, const GroupMembers& members,
                                   std::vector<GroupValue> values, Continuation on_completed,
                                   const FenceOptions& options) {
  if (!can_enter_fence(rank, on_completed, options)) return;
  node_.group_fences.enter_fence(
      job_.id, rank, members, options.tag, std::move(values),
      [handle = std::weak_ptr(handle_), options, on_completed = std::move(on_completed)](
          Status status, const GroupMembers& lost_members) {
        const auto self = handle.lock();
        if (!self) return;
        if (status != Status::kRanksLost) {
          (*self)->handle_outcome(status, {}, options, on_completed);
        } else if (!options.is_awaited() || (*self)->continues_after_deaths()) {
          on_completed(/*has_succeeded=*/false);
        } else {
          const auto& [job_id, ranks] = *lost_members.begin();
          (*self)->abort_job(EXIT_FAILURE, fmt::format("MPI ranks wait for {}, which already ended",
                                                       describe_remote_ranks(job_id, ranks)));
        }
      });
}

void JobContext::handle_outcome(Status status, const IndexSet& lost_ranks,
                                const FenceOptions& options, const Continuation& on_completed) {
  // A rank that misses the first fence without having failed has not called MPI_Init.
  const bool is_death_after_mpi_init =
      options.follows_mpi_init && !(lost_ranks & job_.get_failed_ranks()).empty();
  // On one node, MPI_Init may need no barrier. A library that got an error there would abort, and
  // so fail the parent of a replaceable child.
  const bool may_omit_barrier =
      job_.map.get_all_nodes().size() == 1 && !is_replaceable_child(job_.spec);
  const bool is_initialized = is_death_after_mpi_init || !options.is_mpi_library ||
                              has_completed_fence_ || may_omit_barrier;
  if (status == Status::kOk) {
    has_completed_fence_ = true;
    node_.wait_for_lease();
    on_completed(/*has_succeeded=*/true);
  } else if (status == Status::kRanksLost &&
             (!options.is_awaited() || (continues_after_deaths() && is_initialized))) {
    on_completed(/*has_succeeded=*/false);
  } else if (status == Status::kRanksLost) {
    report_lost_ranks(lost_ranks);
  } else if (status == Status::kLimitExceeded) {
    report_full_store();
  } else {
    abort_job(EXIT_FAILURE, "an MPI barrier has a participant outside the job");
  }
}

void JobContext::fetch_ranks(Rank reader, const IndexSet& owners, const IndexSet& copied_owners,
                             FetchCompletion on_fetched) {
  struct Join {
    std::weak_ptr<JobContext*> handle;
    FetchCompletion on_fetched;
    size_t pending_count;
    RecordCopies copies;
  };
  const auto join = std::make_shared<Join>(Join{handle_, std::move(on_fetched), owners.size()});
  for (const Rank owner : owners.to_vector()) {
    node_.fence.fetch_rank(
        job_.id, reader, owner,
        [join, is_copied = copied_owners.contains(owner)](const RecordCopies& copies) {
          if (is_copied) join->copies.add_copies(copies);
          if (--join->pending_count == 0 && !join->handle.expired()) join->on_fetched(join->copies);
        });
  }
}

void JobContext::report_full_store() {
  abort_job(EXIT_FAILURE, "the MPI library's key-value data exceeds --store-limit");
}

void JobContext::spawn_job(wire::SpawnRequestT request,
                           std::function<void(const wire::SpawnResultT&)> on_result) {
  request.job_id = job_.id;
  node_.child_jobs.request_child_job(
      std::move(request), [this, handle = std::weak_ptr(handle_),
                           on_result = std::move(on_result)](const wire::SpawnResultT& result) {
        if (handle.expired()) return;
        node_.wait_for_lease();
        on_result(result);
      });
}

void JobContext::report_parent_connection() {
  node_.control_tree.reporter.send_report(make_frame(wire::ChildConnectedT{.job_id = job_.id}));
}

void JobContext::watch_job(JobId remote_job_id, RemoteJobs::Completion completion) {
  node_.remote_jobs.watch_job(
      job_.id, remote_job_id,
      [handle = std::weak_ptr(handle_), completion = std::move(completion)](const RemoteJob& job) {
        if (!handle.expired()) completion(job);
      });
}

void JobContext::set_value_retention(JobId remote_job_id, ValueRetention retention) {
  node_.remote_jobs.set_retention(job_.id, remote_job_id, retention);
}

void JobContext::access_names(Rank rank, wire::NameRequestT request,
                              NameClient::Completion completion) {
  for (const auto& name : request.names) name->job_name = job_name_;
  node_.names.send_request(
      job_.id, rank, std::move(request),
      [this, handle = std::weak_ptr(handle_),
       completion = std::move(completion)](const wire::NameResponseT& response) {
        if (handle.expired()) return;
        node_.wait_for_lease();
        completion(response);
      });
}

void JobContext::send_to_node(NodeIndex node, Frame frame) {
  Mesh& mesh = node_.mesh;
  if (node != mesh.get_self()) {
    mesh.send_frame(node, Channel::kForwarded, std::move(frame));
    return;
  }
  get_scheduler().schedule_task(Duration::zero(), [&mesh, frame = std::move(frame)] {
    mesh.get_dispatcher().dispatch_frame({.node = mesh.get_self()}, frame);
  });
}

bool JobContext::write_output(Rank rank, bool is_stderr, std::string text) {
  if (text.empty()) return true;
  if (!(is_stderr ? job_.spec.stderr_path : job_.spec.stdout_path).empty()) return false;
  node_.job_runner.on_rank_output(job_.id, rank, is_stderr, Bytes::move_from(std::move(text)));
  return true;
}

void JobContext::create_session_directory() {
  if (has_created_session_directory_) return;
  add_temporary_path(session_directory_);
  const std::string operation = "cannot create the directory " + session_directory_;
  os::check_result(::mkdir(session_directory_.c_str(), S_IRWXU), operation.c_str());
  has_created_session_directory_ = true;
}

void JobContext::add_temporary_path(const std::string& path) {
  try {
    paths_.try_emplace(path, path);
  } catch (const std::system_error& error) {
    abort_job(kLaunchFailureStatus, error.what());
  }
}

void JobContext::remove_temporary_files() const {
  for (const auto& [name, path] : paths_) path.remove_files();
}

}  // namespace banyan::pmi
