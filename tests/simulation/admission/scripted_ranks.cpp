#include "simulation/admission/scripted_ranks.hpp"

#include <csignal>
#include <cstring>

namespace banyan::simulation::admission {

Bytes make_chunk(uint32_t index, size_t size) {
  std::vector<uint8_t> chunk(sizeof index + size);
  std::memcpy(chunk.data(), &index, sizeof index);
  return Bytes::copy_from(chunk);
}

uint32_t get_chunk_index(const Bytes& chunk) {
  uint32_t index = 0;
  std::memcpy(&index, chunk.data(), sizeof index);
  return index;
}

ScriptedRanks::ScriptedRanks(Checker& checker, test::SimulatedProcess& process, Node& node)
    : checker_(checker), process_(process), node_(node) {
  node.job_runner.set_rank_host(*this);
  node.job_runner.get_stdio_relay().set_input_handler(
      std::bind_front(&ScriptedRanks::read_input, this));
}

void ScriptedRanks::prepare_job(const Job& job, Completion completion) {
  const JobId job_id = checker_.get_script(job.id).id;
  const std::vector<std::string>& environment = job.spec.environment;
  if (environment.size() < 2 || environment[0] != "SHARED=1" ||
      environment[1] != fmt::format("JOB={}", job_id)) {
    report_violation("queue: run {:x} has the environment {}", job.id, fmt::join(environment, " "));
  }
  Run& run = runs_.try_emplace(job.id, process_).first->second;
  run.timer.start(2ms, [completion] { completion({}); });
}

void ScriptedRanks::start_ranks(const Job& job, Completion completion) {
  Run& run = runs_.at(job.id);
  for (const Rank rank : job.local_ranks.to_vector()) {
    checker_.on_rank_started(job.id, rank, node_.mesh.get_self(), [this, run_id = job.id, rank] {
      return process_.is_alive() && runs_.contains(run_id) &&
             runs_.at(run_id).output_counts.contains(rank);
    });
    run.output_counts[rank] = 0;
  }
  run.timer.start(1ms, [this, run_id = job.id, completion] {
    completion({});
    step_ranks(run_id);
  });
}

void ScriptedRanks::signal_ranks(JobId run_id, int signal_number) {
  Run& run = runs_.at(run_id);
  if (signal_number == SIGCONT) return;
  if (signal_number == SIGUSR1) {
    if (++run.signal_count <= checker_.get_script(run_id).signal_count) return;
    report_violation("signals: run {:x} gets SIGUSR1 once too often", run_id);
  }
  if (signal_number == SIGTERM && run.fatal_signal_number != 0) {
    report_violation("signals: run {:x} gets SIGTERM again", run_id);
  }
  run.fatal_signal_number = signal_number;
}

void ScriptedRanks::set_job_output_paused(JobId run_id, bool is_paused) {
  runs_.at(run_id).is_paused = is_paused;
}

void ScriptedRanks::read_input(JobId run_id, const Bytes& data) {
  Run& run = runs_.at(run_id);
  const uint32_t index =
      data.empty() ? checker_.get_script(run_id).input_count : get_chunk_index(data);
  if (index != run.input_count++) {
    report_violation("input: run {:x} reads chunk {} in place of {}", run_id, index,
                     run.input_count - 1);
  }
  run.has_input_ended = data.empty();
  if (!data.empty()) node_.job_runner.get_stdio_relay().report_input_consumed(run_id, data.size());
}

void ScriptedRanks::step_ranks(JobId run_id) {
  Run& run = runs_.at(run_id);
  for (auto entry = run.output_counts.begin(); entry != run.output_counts.end();) {
    const Rank rank = (entry++)->first;
    const auto exit = step_rank(run_id, run, rank);
    if (!exit) continue;
    run.output_counts.erase(rank);
    if (exit->exit_code != 0) checker_.on_rank_failed(run_id, rank);
    node_.job_runner.on_rank_exited(run_id, rank, *exit);
  }
  if (run.output_counts.empty()) {
    node_.job_runner.on_job_drained(run_id);
    return;
  }
  run.timer.start(checker_.get_script(run_id).output_interval, [=, this] { step_ranks(run_id); });
}

std::optional<RankExit> ScriptedRanks::step_rank(JobId run_id, Run& run, Rank rank) {
  if (run.fatal_signal_number != 0) return RankExit{.signal_number = run.fatal_signal_number};
  const JobScript& script = checker_.get_script(run_id);
  uint32_t& output_count = run.output_counts.at(rank);
  if (output_count < script.output_count) {
    if (is_paused_ || run.is_paused) return std::nullopt;
    const uint32_t index = output_count++;
    if (index == rank % script.output_count) {
      node_.job_runner.on_job_warning(run_id, checker_.on_warning_issued(run_id, rank));
    }
    if (!script.is_detached) {
      checker_.on_output_written(run_id, rank);
      node_.job_runner.on_rank_output(run_id, rank, false, make_chunk(index, script.output_size));
    }
  }
  if (checker_.bad_node == node_.mesh.get_self()) return RankExit{.exit_code = 1};
  const bool awaits_input = rank == 0 && script.input_count != 0 && !run.has_input_ended;
  if (script.is_endless || output_count < script.output_count || awaits_input ||
      run.signal_count < script.signal_count) {
    return std::nullopt;
  }
  return RankExit{.exit_code = script.is_failing && rank == 0 ? kScriptedExitCode : 0};
}

}  // namespace banyan::simulation::admission
