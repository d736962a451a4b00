#include "simulation/admission/spawning_ranks.hpp"

#include <csignal>

#include "simulation/admission/scripted_ranks.hpp"

namespace banyan::simulation::admission {

SpawningRanks::SpawningRanks(ChildChecker& checker, test::SimulatedProcess& process, Node& node)
    : checker_(checker), process_(process), node_(node) {
  node.job_runner.set_rank_host(*this);
}

void SpawningRanks::prepare_job(const Job& job, Completion completion) {
  const JobId owner_id = get_owner_id(job);
  const std::string variable = fmt::format("JOB={}", owner_id - owner_id % Checker::kJobIdStep);
  if (std::ranges::count(job.spec.environment, variable) == 0) {
    report_violation("children: run {:x} lacks its owner's environment", job.id);
  }
  Run& run = runs_.try_emplace(job.id, job, process_).first->second;
  run.timer.start(2ms, [completion] { completion({}); });
}

void SpawningRanks::start_ranks(const Job& job, Completion completion) {
  Run& run = runs_.at(job.id);
  uint32_t node_rank = job.first_node_rank;
  for (const Rank rank : job.local_ranks.to_vector()) {
    const auto script = checker_.on_rank_started(job, rank, node_rank++, [this, id = job.id, rank] {
      return process_.is_alive() && runs_.contains(id) && runs_.at(id).ranks.contains(rank);
    });
    LocalRank& local = run.ranks.try_emplace(rank, process_).first->second;
    local.script = script;
    local.timer.start(1ms + script.step_interval, [this, &run, rank] { step_rank(run, rank); });
  }
  run.timer.start(1ms, [completion] { completion({}); });
}

void SpawningRanks::signal_ranks(JobId run_id, int signal_number) {
  if (signal_number != SIGCONT) runs_.at(run_id).fatal_signal_number = signal_number;
}

void SpawningRanks::step_rank(Run& run, Rank rank) {
  const auto exit = advance_script(run, rank);
  if (!exit) {
    LocalRank& local = run.ranks.at(rank);
    local.timer.start(local.script.step_interval, [this, &run, rank] { step_rank(run, rank); });
    return;
  }
  run.ranks.erase(rank);
  node_.job_runner.on_rank_exited(run.job.id, rank, *exit);
  if (run.ranks.empty()) node_.job_runner.on_job_drained(run.job.id);
}

std::optional<RankExit> SpawningRanks::advance_script(Run& run, Rank rank) {
  if (run.fatal_signal_number != 0) return RankExit{.signal_number = run.fatal_signal_number};
  LocalRank& local = run.ranks.at(rank);
  if (local.is_spawning || run.is_paused || !checker_.is_connected(run.job)) return std::nullopt;
  if (local.script.spawn_count != 0) {
    --local.script.spawn_count;
    local.is_spawning = true;
    const wire::SpawnRequestT request = checker_.make_request(run.job, rank);
    node_.child_jobs.request_child_job(request, [this, &local, request](const auto& result) {
      local.is_spawning = false;
      checker_.on_spawn_result(request, result);
    });
  }
  if (local.output_count < local.script.output_count) {
    const Bytes chunk = make_chunk(local.output_count++, /*size=*/10);
    if (run.job.spec.is_detached) return std::nullopt;
    checker_.on_output_written(run.job.id, rank);
    node_.job_runner.on_rank_output(run.job.id, rank, /*is_stderr=*/false, chunk);
    return std::nullopt;
  }
  if (local.is_spawning) return std::nullopt;
  if (!local.script.is_failing) return RankExit{};
  checker_.on_rank_failed(run.job.id, rank);
  return RankExit{.signal_number = SIGSEGV};
}

}  // namespace banyan::simulation::admission
