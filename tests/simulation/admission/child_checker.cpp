#include "simulation/admission/child_checker.hpp"

namespace banyan::simulation::admission {
namespace {

constexpr uint32_t kMaxDepth = 2;

JobId get_job_id(JobId run_id) { return run_id - run_id % Checker::kJobIdStep; }

size_t get_request_index(const auto& programs) {
  return std::stoul(programs.front()->arguments.at(1));
}

}  // namespace

void ChildChecker::check_node_load(NodeIndex node, uint32_t node_rank) const {
  uint32_t rank_count = 0;
  for (const auto& [run_id, run] : runs_) {
    for (const auto& [rank, state] : run.ranks) {
      if (state.node != node || !state.is_running()) continue;
      ++rank_count;
      if (state.node_rank != node_rank) continue;
      report_violation("children: two ranks on node {} have the node rank {}", node, node_rank);
    }
  }
  if (rank_count >= checker_.slot_count) {
    report_violation("children: node {} has no free slot", node);
  }
}

ChildChecker::RankScript ChildChecker::on_rank_started(const Job& job, Rank rank,
                                                       uint32_t node_rank,
                                                       std::function<bool()> is_running) {
  context_.result.has_job_started = true;
  const NodeIndex node = job.map.get_node(rank);
  check_node_load(node, node_rank);
  const uint32_t depth = job.spec.child ? runs_.at(job.spec.child->parent_run_id).depth + 1 : 0;
  RunState& run =
      runs_.try_emplace(job.id, RunState{get_owner_id(job), depth, job.spec.map}).first->second;
  if (JobMap::from_blocks(run.map)->get_hash() != job.map.get_hash() ||
      !run.ranks.try_emplace(rank, RankState{node, node_rank, std::move(is_running)}).second) {
    report_violation("P1: rank {} of run {:x} starts twice, or with another map", rank, job.id);
  }
  const bool is_on_live_node = !checker_.get_failed_nodes().contains(node);
  if (finished_job_ids_.contains(get_job_id(run.owner_run_id)) && is_on_live_node) {
    report_violation("children: run {:x} starts after its owner's result", job.id);
  }
  if (job.spec.child) {
    Request& request = requests_.at(get_request_index(job.spec.programs));
    if (std::exchange(request.child_id, job.id).value_or(job.id) != job.id ||
        (request.has_succeeded && is_on_live_node)) {
      report_violation("P1: run {:x} is a second child of its request, or follows the result",
                       job.id);
    }
  }
  return {.output_count = random_.draw_integer(12),
          .spawn_count = depth < kMaxDepth && random_.draw_boolean(depth == 0 ? 80 : 25)
                             ? 1 + random_.draw_integer(depth == 0 ? 5 : 2)
                             : 0,
          .step_interval = 1ms + context_.network.draw_duration(300ms),
          .is_failing = random_.draw_boolean(3)};
}

wire::SpawnRequestT ChildChecker::make_request(const Job& job, Rank rank) {
  wire::SpawnRequestT request{};
  request.job_id = job.id;
  request.rank = rank;
  Request& state = requests_.emplace_back();
  for (uint64_t count = 1 + random_.draw_integer(2); count > 0; --count) {
    auto& program = request.programs.emplace_back(std::make_unique<wire::SpawnProgramT>());
    program->rank_count = 1 + random_.draw_integer(3);
    program->arguments = {"child", std::to_string(requests_.size() - 1)};
    state.rank_count += program->rank_count;
  }
  return request;
}

void ChildChecker::on_spawn_result(const wire::SpawnRequestT& message,
                                   const wire::SpawnResultT& result) {
  const size_t index = get_request_index(message.programs);
  context_.trace_event(TraceLevel::kRanks, "request {} of run {:x} has the result {:x} '{}'", index,
                       message.job_id, result.child_job_id, result.error);
  Request& request = requests_.at(index);
  if (std::exchange(request.has_succeeded, result.error.empty())) {
    report_violation("children: request {} has two results", index);
  }
  if (result.error.empty()) {
    if (request.child_id != result.child_job_id ||
        runs_.at(result.child_job_id).ranks.size() != request.rank_count) {
      report_violation("P1: request {} succeeds without all of its ranks", index);
    }
    return;
  }
  if (!request.child_id) return;
  for (const auto& [rank, state] : runs_.at(*request.child_id).ranks) {
    if (state.is_running()) {
      report_violation("P1: request {} fails, and its rank {} runs", index, rank);
    }
  }
}

bool ChildChecker::is_connected(const Job& job) const {
  return !job.spec.child ||
         requests_.at(get_request_index(job.spec.programs)).has_succeeded == true;
}

void ChildChecker::on_output_received(const wire::RankOutput& output, uint32_t chunk_index) {
  const JobId owner_run_id = output.job_id() + output.run_index();
  const JobId run_id = output.child_job_id() != 0 ? output.child_job_id() : owner_run_id;
  if (runs_.at(run_id).owner_run_id != owner_run_id ||
      chunk_index != get_rank(run_id, output.rank()).received_count++) {
    report_violation("output: rank {} of run {:x} delivers chunk {} out of order", output.rank(),
                     run_id, chunk_index);
  }
}

void ChildChecker::check_result(const JobScript& script, const wire::JobFinishedT& result) {
  finished_job_ids_.insert(script.id);
  const IndexSet& failed_nodes = checker_.get_failed_nodes();
  JobId last_run_id = 0;
  for (const auto& [run_id, run] : runs_) {
    if (get_job_id(run.owner_run_id) == script.id) {
      last_run_id = std::max(last_run_id, run.owner_run_id);
    }
  }
  bool has_failed_rank = false;
  bool has_failed_node = false;
  for (const auto& [run_id, run] : runs_) {
    if (get_job_id(run.owner_run_id) != script.id) continue;
    for (const auto& [rank, state] : run.ranks) {
      if (state.is_running()) {
        report_violation("children: rank {} of run {:x} outlives its owner's result", rank, run_id);
      }
      const bool is_lost = failed_nodes.contains(state.node);
      if (!script.is_detached && !script.is_endless && !is_lost &&
          state.received_count != state.written_count) {
        report_violation("output: rank {} of run {:x} wrote {} chunks, and {} arrived", rank,
                         run_id, state.written_count, state.received_count);
      }
      if (run.owner_run_id != last_run_id) continue;
      has_failed_rank |= state.has_failed;
      has_failed_node |= is_lost;
    }
  }
  // The loss of a node may withdraw a child before its rank fails.
  if (result.exit_status == 0 && has_failed_rank && !has_failed_node &&
      script.failure_policy != wire::FailurePolicy::Tolerate) {
    report_violation("status: job {:x} succeeds although a rank of its family has failed",
                     script.id);
  }
  const bool is_owner_node_lost = !(IndexSet::from_wire(result.nodes) & failed_nodes).empty();
  if (result.exit_status != 0 && !has_failed_rank && !has_failed_node && !is_owner_node_lost &&
      !script.is_endless) {
    report_violation("status: job {:x} fails with {}: {}", script.id, result.exit_status,
                     result.reason);
  }
}

}  // namespace banyan::simulation::admission
