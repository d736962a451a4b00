#include "cli/parsing/program_counts.hpp"

#include <algorithm>

#include "cli/inherited/slurm_counts.hpp"
#include "cli/parsing/program_options.hpp"
#include "cli/request/launcher_environment.hpp"
#include "cli/text/usage_error.hpp"

namespace banyan::cli {
namespace {

// As in srun, one rank per node unless --ppn gives more.
uint32_t get_default_rank_count(const ProgramRequest& program) {
  if (!program.placement) return 1;
  const PlacementRequest& placement = *program.placement;
  const size_t host_count = placement.ranks_per_node ? placement.hosts.size() : 1;
  return placement.node_count.value_or(std::max<size_t>(host_count, 1)) *
         placement.ranks_per_node.value_or(1);
}

std::vector<CpuDemand> list_cpu_demands(const JobRequest& job) {
  std::vector<CpuDemand> demands;
  demands.reserve(job.programs.size());
  for (const ProgramRequest& program : job.programs) {
    demands.push_back({program.rank_count.value_or(0), job.get_cpus_per_rank(program)});
  }
  const auto [smallest, largest] = std::ranges::minmax(demands, {}, &CpuDemand::cpus_per_rank);
  if (smallest.cpus_per_rank == largest.cpus_per_rank) demands.clear();
  return demands;
}

void resolve_program_counts(RunRequest& request) {
  std::vector<ProgramRequest>& programs = request.job.programs;
  PlacementRequest& placement = request.placement;
  if (programs.size() == 1 && !request.has_program_file) {
    placement.rank_count = std::exchange(programs.front().rank_count, std::nullopt);
    return;
  }
  for (ProgramRequest& program : programs) {
    if (!program.has_placeholders && !program.rank_count) {
      program.rank_count = get_default_rank_count(program);
    }
  }
  const auto member_size = count_program_ranks(programs);
  if (!member_size) return;
  const uint64_t rank_count = *member_size * placement.member_count;
  if (rank_count > kMaxRankCount) {
    throw UsageError("{} ranks exceed the limit of {}", rank_count, kMaxRankCount);
  }
  if (!placement.rank_count) placement.rank_count = static_cast<uint32_t>(rank_count);
  if (placement.rank_count == rank_count) placement.cpu_demands = list_cpu_demands(request.job);
  const auto is_separate = [](const auto& program) { return program.placement.has_value(); };
  if (std::ranges::none_of(programs, is_separate)) return;
  if (placement.rank_count != rank_count) {
    throw UsageError("-n {} differs from the programs' {} rank(s)", *placement.rank_count,
                     rank_count);
  }
  for (size_t index = 0; index < programs.size(); ++index) {
    const ProgramRequest& program = programs[index];
    PlacementRequest own = program.placement.value_or(PlacementRequest());
    own.rank_count = program.rank_count;
    if (!placement.cpu_demands.empty()) own.cpu_demands = {placement.cpu_demands[index]};
    placement.programs.push_back({std::move(own), is_separate(program)});
  }
}

}  // namespace

void resolve_job_size(RunRequest& request, HostList& tree_hosts) {
  apply_slurm_counts(get_setting_environment(request.job.is_queued), request, tree_hosts);
  for (ProgramRequest& program : request.job.programs) {
    if (request.has_program_file && program.placement && !program.placement->ranks_per_node) {
      program.placement->ranks_per_node = request.placement.ranks_per_node;
    }
  }
  resolve_program_counts(request);
}

}  // namespace banyan::cli
