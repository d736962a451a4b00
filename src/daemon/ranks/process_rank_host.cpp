#include "daemon/ranks/process_rank_host.hpp"

#include <algorithm>
#include <csignal>

#include "daemon/inspection/rank_inspection.hpp"
#include "daemon/ranks/job_processes.hpp"
#include "os/process/descendants.hpp"
#include "os/process/resources.hpp"

namespace banyan {

ProcessRankHost::ProcessRankHost(asio::io_context& io_context, RankEvents& events, NodeIndex self)
    : context_(std::make_unique<RankHostContext>(io_context, events, self)),
      reap_timer_(io_context),
      output_timer_(io_context),
      starvation_guard_(io_context, [this] { return list_rank_pids(); }) {}

ProcessRankHost::~ProcessRankHost() = default;

void ProcessRankHost::add_front_end(RankFrontEnd& front_end) {
  context_->front_ends.push_back(&front_end);
}

void ProcessRankHost::set_machine_node_count(uint32_t node_count) {
  context_->machine_node_count = node_count;
}

void ProcessRankHost::set_node_environment(NodeEnvironment environment) {
  context_->node_environment = std::move(environment);
}

void ProcessRankHost::prepare_job(const Job& job, Completion completion) {
  if (is_spawned(job.spec)) {
    for (const auto& [job_id, other] : jobs_) {
      other->release_cpus_of_exited_ranks(get_owner_id(job));
    }
  }
  const auto processes = std::make_shared<JobProcesses>(*context_, job);
  jobs_[job.id] = processes;
  if (job.spec.framework != wire::Framework::None) {
    // A rank tries only the one address of rank 0's node that it gets.
    completion = [this, job_id = job.id, node = job.map.get_node(0), completion,
                  prepared_job =
                      std::weak_ptr(processes)](const std::optional<LaunchError>& error) {
      if (error) {
        completion(error);
        return;
      }
      address_source_.verify_address(node, [=, this] {
        if (const auto current = find_job(job_id); current && current == prepared_job.lock()) {
          completion(std::nullopt);
        }
      });
    };
  }
  if (job.spec.broadcast_files.empty() && !job.spec.broadcast_error) {
    processes->prepare_job(std::move(completion));
    return;
  }
  file_broadcaster_->copy_files(
      job, context_->spawn_pool,
      [processes, completion](auto directory, const std::optional<LaunchError>& error) {
        if (error) {
          completion(error);
        } else {
          processes->use_broadcast_files(std::move(directory));
          processes->prepare_job(completion);
        }
      });
}

uint16_t ProcessRankHost::get_rendezvous_port(JobId job_id) {
  const auto processes = find_job(job_id);
  return processes ? processes->get_spawner().get_reserved_port() : 0;
}

void ProcessRankHost::set_rendezvous_port(const Job& job, uint16_t port) {
  if (const auto processes = find_job(job.id)) {
    processes->get_spawner().set_rendezvous(
        {address_source_.select_address(job.map.get_node(0)), port});
  }
}

void ProcessRankHost::start_ranks(const Job& job, Completion completion) {
  become_reaper();
  if (context_->active_tags->empty()) context_->out_of_memory_watch.start_sampling();
  // A rank's peak starts at that of its parent, which includes the stores of earlier jobs and the
  // files of --broadcast.
  if (std::exchange(has_started_job_, true) || !job.spec.broadcast_files.empty()) {
    os::restart_peak_memory();
  }
  starvation_guard_.start_watching(context_->machine_node_count);
  if (!std::exchange(is_reaping_, true)) schedule_reaping();
  const uint32_t rank_count =
      std::max<uint32_t>(job.local_ranks.size(), job.spec.shared_rank_count);
  if (const auto processes = find_job(job.id)) {
    processes->start_ranks(std::move(completion), starvation_guard_.prepare_start(rank_count));
  }
}

void ProcessRankHost::signal_ranks(JobId job_id, int signal_number) {
  if (const auto processes = find_job(job_id)) processes->signal_ranks(signal_number);
}

void ProcessRankHost::end_ranks(JobId job_id, int signal_number) {
  if (const auto processes = find_job(job_id)) processes->end_ranks(signal_number);
}

bool ProcessRankHost::has_unkilled_ranks(JobId job_id) {
  const auto processes = find_job(job_id);
  return processes && processes->has_unkilled_ranks();
}

void ProcessRankHost::poll_ranks(JobId job_id, const IndexSet& ranks) {
  if (const auto processes = find_job(job_id)) processes->poll_ranks(ranks);
}

void ProcessRankHost::set_session_pid(JobId job_id, Rank rank, RankInterface interface, int pid) {
  if (const auto processes = find_job(job_id)) processes->set_session_pid(rank, interface, pid);
}

bool ProcessRankHost::has_terminating_rank(JobId job_id, const IndexSet& ranks) {
  const auto processes = find_job(job_id);
  return processes && processes->has_terminating_rank(ranks);
}

int ProcessRankHost::find_rank_pid(JobId job_id, Rank rank) {
  const auto processes = find_job(job_id);
  if (!processes) return 0;
  const std::vector<RankProcess> ranks = processes->list_ranks();
  const auto entry = std::ranges::find(ranks, rank, &RankProcess::rank);
  return entry == ranks.end() ? 0 : entry->pid;
}

void ProcessRankHost::inspect_ranks(JobId job_id, bool has_stacks,
                                    const InspectionCompletion& completion) {
  const auto processes = find_job(job_id);
  inspect_processes(context_->spawn_pool,
                    processes ? processes->list_ranks() : std::vector<RankProcess>(), has_stacks,
                    completion);
}

void ProcessRankHost::set_output_paused(bool is_paused) {
  context_->flow_control.set_paused(is_paused);
}

void ProcessRankHost::set_job_output_paused(JobId job_id, bool is_paused) {
  context_->flow_control.set_job_paused(job_id, OutputFlowControl::Consumer::kLauncher, is_paused);
}

void ProcessRankHost::remove_job(JobId job_id) {
  // The job has its result, so its files may belong to a rerun.
  if (const auto processes = find_job(job_id)) processes->discard_file_output();
  remove_processes(job_id);
}

void ProcessRankHost::remove_processes(JobId job_id) {
  set_job_output_paused(job_id, false);
  if (const auto entry = jobs_.extract(job_id)) entry.mapped()->remove_job();
}

void ProcessRankHost::finish_output_files(std::function<void()> on_written) {
  constexpr std::chrono::seconds kOutputTimeout{2};
  for (const auto& [job_id, processes] : std::map(jobs_)) {
    if (processes->has_unwritten_files()) remove_processes(job_id);
  }
  set_output_paused(false);
  wait_for_output_files(std::chrono::steady_clock::now() + kOutputTimeout, std::move(on_written));
}

void ProcessRankHost::wait_for_output_files(std::chrono::steady_clock::time_point deadline,
                                            std::function<void()> on_written) {
  constexpr std::chrono::milliseconds kPollInterval{5};
  if (std::ranges::none_of(context_->removed_jobs, &JobProcesses::has_unwritten_files) ||
      std::chrono::steady_clock::now() >= deadline) {
    on_written();
    return;
  }
  output_timer_.expires_after(kPollInterval);
  output_timer_.async_wait(
      [this, deadline, on_written = std::move(on_written)](const std::error_code& error) {
        if (!error) wait_for_output_files(deadline, on_written);
      });
}

std::shared_ptr<JobProcesses> ProcessRankHost::find_job(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : entry->second;
}

std::optional<std::vector<pid_t>> ProcessRankHost::list_rank_pids() const {
  if (jobs_.empty()) return std::nullopt;
  std::vector<pid_t> pids;
  for (const auto& [job_id, processes] : jobs_) {
    for (const RankProcess& process : processes->list_ranks()) {
      if (process.pid != 0) pids.push_back(process.pid);
    }
  }
  return pids;
}

void ProcessRankHost::become_reaper() {
  if (child_signal_) return;
  os::become_subreaper();
  child_signal_.emplace(context_->io_context, SIGCHLD);
  // Asio installs its handler without SA_RESTART, which would interrupt every thread's calls.
  const struct sigaction default_action {};
  ::sigaction(SIGCHLD, &default_action, &child_signal_action_);
  child_signal_action_.sa_flags |= static_cast<int>(SA_RESTART | SA_NOCLDSTOP | SA_RESETHAND);
}

void ProcessRankHost::schedule_reaping() {
  constexpr std::chrono::milliseconds kOrphanReapDelay{100};
  reap_timer_.expires_after(kOrphanReapDelay);
  reap_timer_.async_wait([this](const std::error_code& error) {
    if (!error) reap_orphans();
  });
}

// The ranks' own exits arrive through their pidfds. SA_RESETHAND lets the kernel discard their
// signals, except for one per kOrphanReapDelay.
void ProcessRankHost::reap_orphans() {
  is_reaping_ = !jobs_.empty() || !context_->removed_jobs.empty() || os::has_thread_children();
  if (!is_reaping_) return;
  ::sigaction(SIGCHLD, &child_signal_action_, nullptr);
  os::reap_orphans();
  child_signal_->async_wait([this](const std::error_code& error, int /*signal_number*/) {
    if (!error) schedule_reaping();
  });
}

}  // namespace banyan
