#include "simulation/cluster/rank_host.hpp"

#include <csignal>

namespace banyan::simulation {

SimulatedRankHost::SimulatedRankHost(Context& context, const Workload& workload, Node& node,
                                     LeaseGuard run_with_fresh_lease)
    : context_(context),
      workload_(workload),
      node_(node),
      scheduler_(node.mesh.get_scheduler()),
      run_with_fresh_lease_(std::move(run_with_fresh_lease)) {
  node.job_table.add_observer(*this);
}

void SimulatedRankHost::prepare_job(const Job& job, Completion completion) {
  job_ = &job;
  context_.truth.prepared_nodes.insert(node_.mesh.get_self());
  launch_timer_.start(context_.network.draw_duration(3ms), [completion] { completion({}); });
}

void SimulatedRankHost::start_ranks(const Job& job, Completion completion) {
  RankSession& session = *this;
  for (const Rank rank : job.local_ranks.to_vector()) {
    context_.notify_observers(&Observer::on_rank_started, rank, node_.mesh.get_self(), job);
    context_.truth.running_ranks.insert(rank);
    ranks_.try_emplace(rank, context_, workload_, node_, session, job.id, rank);
  }
  launch_timer_.start({}, [completion] { completion({}); });
}

void SimulatedRankHost::signal_ranks(JobId /*job_id*/, int signal_number) {
  if (signal_number == SIGCONT) return;
  for (const auto& entry : ranks_) end_rank(entry.first, {.signal_number = signal_number});
}

void SimulatedRankHost::end_rank(Rank rank, RankExit exit) {
  if (!context_.truth.running_ranks.contains(rank)) return;
  context_.truth.running_ranks.erase(rank);
  context_.trace_event(TraceLevel::kRanks, "rank {} ends with signal {}", rank, exit.signal_number);
  const JobId job_id = job_->id;
  if (exit.signal_number == 0 && exit.exit_code == 0) {
    context_.truth.finished_ranks.insert(rank);
    send_request(rank, [=, this] {
      node_.messenger.detach_rank(job_id, rank);
      node_.job_runner.on_rank_finalized(job_id, rank, RankInterface::kLibbanyan);
    });
  }
  ranks_.at(rank).set_sleeping(true);
  unreported_exits_.emplace(rank, exit);
  // SIGCHLD can take longer than a fence, which must then find the exit by polling.
  scheduler_.schedule_task(context_.network.draw_duration(20ms),
                           [=, this] { report_exits(job_id); });
}

void SimulatedRankHost::report_exits(JobId job_id) {
  while (job_ != nullptr && !unreported_exits_.empty()) {
    const auto entry = unreported_exits_.extract(unreported_exits_.begin());
    handle_requests(entry.key());
    node_.messenger.detach_rank(job_id, entry.key());
    node_.job_runner.on_rank_exited(job_id, entry.key(), entry.mapped());
    if (++reported_exit_count_ < ranks_.size()) continue;
    scheduler_.schedule_task({}, [=, this] { node_.job_runner.on_job_drained(job_id); });
  }
}

void SimulatedRankHost::remove_job(JobId job_id) {
  signal_ranks(job_id, SIGKILL);
  launch_timer_.cancel();
  job_ = nullptr;
}

void SimulatedRankHost::on_ranks_died(const Job& job, const IndexSet& /*newly_dead_ranks*/) {
  if (&job != job_) return;
  if (!context_.truth.running_ranks.intersects(
          context_.scenario.get_ranks(node_.mesh.get_self())) &&
      !ranks_.empty()) {
    return;
  }
  send_reply([this] {
    context_.trace_event(TraceLevel::kRanks, "node {} reports dead ranks {}", node_.mesh.get_self(),
                         job_->dead_ranks.to_string());
    context_.notify_observers(&Observer::on_deaths_reported, node_.mesh.get_self(), *job_);
  });
}

void SimulatedRankHost::send_request(Rank rank, std::function<void()> request) {
  requests_.emplace(rank, std::move(request));
  scheduler_.schedule_task({}, [this, rank] { handle_requests(rank); });
}

void SimulatedRankHost::handle_requests(Rank rank) {
  while (job_ != nullptr && requests_.contains(rank)) {
    requests_.extract(requests_.lower_bound(rank)).mapped()();
  }
}

void SimulatedRankHost::send_reply(std::function<void()> reply) {
  scheduler_.schedule_task({}, [this, reply = std::move(reply)] {
    if (job_ != nullptr) run_with_fresh_lease_(reply);
  });
}

}  // namespace banyan::simulation
