#include "daemon/process_rank_host.hpp"

#include <csignal>

#include "daemon/ranks/job_processes.hpp"
#include "os/descendants.hpp"

namespace banyan {

ProcessRankHost::ProcessRankHost(asio::io_context& io_context, RankEvents& events, NodeIndex self)
    : context_(std::make_unique<RankHostContext>(io_context, events, self)) {}

ProcessRankHost::~ProcessRankHost() = default;

void ProcessRankHost::add_front_end(RankFrontEnd& front_end) {
  context_->front_ends.push_back(&front_end);
}

void ProcessRankHost::set_machine_node_count(uint32_t node_count) {
  context_->machine_node_count = node_count;
}

void ProcessRankHost::prepare_job(const Job& job, Completion completion) {
  const auto processes = std::make_shared<JobProcesses>(*context_, job);
  jobs_[job.id] = processes;
  processes->prepare_job(std::move(completion));
}

void ProcessRankHost::start_ranks(const Job& job, Completion completion) {
  start_reaping_orphans();
  if (const auto processes = find_job(job.id)) processes->start_ranks(std::move(completion));
}

void ProcessRankHost::signal_ranks(JobId job_id, int signal_number) {
  if (const auto processes = find_job(job_id)) processes->signal_ranks(signal_number);
}

void ProcessRankHost::poll_ranks(JobId job_id) {
  if (const auto processes = find_job(job_id)) processes->poll_ranks();
}

void ProcessRankHost::set_output_paused(bool is_paused) {
  context_->flow_control.set_paused(is_paused);
}

void ProcessRankHost::remove_job(JobId job_id) {
  if (const auto entry = jobs_.extract(job_id)) entry.mapped()->remove_job();
}

std::shared_ptr<JobProcesses> ProcessRankHost::find_job(JobId job_id) const {
  const auto entry = jobs_.find(job_id);
  return entry == jobs_.end() ? nullptr : entry->second;
}

void ProcessRankHost::start_reaping_orphans() {
  if (child_signal_) return;
  os::become_subreaper();
  child_signal_.emplace(context_->io_context, SIGCHLD);
  // Asio installs its handler without SA_RESTART, which would interrupt every thread's calls.
  struct sigaction action {};
  ::sigaction(SIGCHLD, nullptr, &action);
  action.sa_flags |= SA_RESTART | SA_NOCLDSTOP;
  ::sigaction(SIGCHLD, &action, nullptr);
  wait_for_child_signal();
}

void ProcessRankHost::wait_for_child_signal() {
  child_signal_->async_wait([this](const std::error_code& error, int /*signal_number*/) {
    if (error) return;
    os::reap_orphans();
    wait_for_child_signal();
  });
}

}  // namespace banyan
