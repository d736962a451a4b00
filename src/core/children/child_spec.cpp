#include "core/children/child_spec.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/open_mpi_port.hpp"

namespace banyan {
namespace {

constexpr uint32_t kMaxJobRankCount = kMaxNodeCount * kMaxRanksPerNode;

const wire::ProgramT* find_program(const Job& job, Rank rank) {
  const auto program = std::ranges::find_if(job.spec.programs, [rank](const auto& candidate) {
    return IndexSet::from_wire(candidate->ranks).contains(rank);
  });
  return program == job.spec.programs.end() ? nullptr : program->get();
}

void set_variable(std::vector<std::string>& environment, const std::string& variable) {
  const std::string prefix = variable.substr(0, variable.find('=') + 1);
  std::erase_if(environment, [&](const std::string& entry) { return entry.starts_with(prefix); });
  environment.push_back(variable);
}

std::unique_ptr<wire::ProgramT> make_program(const wire::ProgramT& parent_program,
                                             const std::string& job_directory,
                                             const wire::SpawnProgramT& request, Rank first_rank) {
  auto program = std::make_unique<wire::ProgramT>();
  program->ranks = {{first_rank, request.rank_count}};
  program->arguments = request.arguments;
  program->environment = parent_program.environment;
  std::erase_if(program->environment, [](const std::string& variable) {
    return variable.substr(0, variable.find('=')) == kParentPortVariable;
  });
  program->working_directory = parent_program.working_directory;
  program->cpus_per_rank = parent_program.cpus_per_rank;
  if (parent_program.gpu_binding) {
    program->gpu_binding = std::make_unique<wire::GpuBindingT>(*parent_program.gpu_binding);
  }
  if (const std::string& path = request.working_directory; !path.empty()) {
    const std::string& base =
        program->working_directory.empty() ? job_directory : program->working_directory;
    program->working_directory = path.starts_with('/') ? path : base + '/' + path;
    set_variable(program->environment, "PWD=" + program->working_directory);
  }
  for (const std::string& variable : request.environment) {
    set_variable(program->environment, variable);
  }
  return program;
}

}  // namespace

std::optional<std::string> check_spawn_request(const Job& parent,
                                               const wire::SpawnRequestT& request) {
  if (!request.error.empty()) return request.error;
  if (find_program(parent, request.rank) == nullptr) return "the rank has no program";
  uint64_t rank_count = 0;
  for (const auto& program : request.programs) {
    if (program->arguments.empty() || program->arguments.front().empty()) {
      return "a program has no name";
    }
    for (const std::string& variable : program->environment) {
      if (variable.find('=') != std::string::npos && !variable.starts_with('=')) continue;
      return fmt::format("the variable '{:.64}' is not NAME=VALUE", variable);
    }
    rank_count += program->rank_count;
  }
  if (rank_count == 0) return "the request has no ranks";
  if (rank_count > kMaxJobRankCount) {
    return fmt::format("{} ranks exceed the limit of {}", rank_count, kMaxJobRankCount);
  }
  return std::nullopt;
}

wire::JobSpecT make_child_spec(const Job& parent, NodeIndex origin,
                               const wire::SpawnRequestT& request) {
  wire::JobSpecT spec = parent.spec;
  spec.child = std::make_unique<wire::ChildJobT>();
  spec.child->parent_run_id = parent.id;
  spec.child->owner_run_id = get_owner_id(parent);
  spec.child->parent_rank = request.rank;
  spec.child->parent_node = origin;
  spec.child->request_id = request.request_id;
  for (const auto& value : request.initial_values) {
    spec.child->initial_values.push_back(std::make_unique<wire::KeyValueT>(*value));
  }
  spec.parent_job_id = parent.id;
  spec.programs.clear();
  Rank first_rank = 0;
  for (const auto& program : request.programs) {
    spec.programs.push_back(make_program(*find_program(parent, request.rank),
                                         spec.working_directory, *program, first_rank));
    first_rank += program->rank_count;
  }
  // The owner's limits and signals reach the child.
  spec.time_limit_ms = spec.attempt_time_limit_ms = 0;
  spec.warning_signal_number = 0;
  spec.has_input = spec.has_input_for_all_ranks = spec.is_input_redirected = false;
  // These belong to the owner's programs, nodes or launcher.
  spec.backup.reset();
  spec.broadcast_files.clear();
  spec.is_traced = false;
  spec.reserves_slots = spec.is_step = false;
  spec.reserved_map.clear();
  spec.assigned_cpus.clear();
  if (spec.binding && (spec.binding->uses_task_cpus || spec.binding->divides_node ||
                       !spec.binding->listed_cpus.empty())) {
    spec.binding.reset();
  }
  // The holders may be ranks that wait for the child.
  if (spec.binding) spec.binding->waits_for_cpus = false;
  return spec;
}

}  // namespace banyan
