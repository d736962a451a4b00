#include "cli/queue/resumed_allocation.hpp"

#include <algorithm>

#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

struct AllocationVariables {
  std::string_view id_name;
  std::vector<std::string_view> patterns;
};

// clang-format off
const std::vector<AllocationVariables> kSchedulers{
    {"SLURM_JOB_ID",
     {"SLURM_JOB_*", "SLURM_JOBID", "SLURM_NODELIST*", "SLURM_NNODES*", "SLURM_TASKS_PER_NODE*",
      "SLURM_HET_SIZE", "SLURM_ARRAY_*"}},
    {"PBS_JOBID", {"PBS_JOBID", "PBS_NODEFILE", "PBS_GPUFILE", "PBS_NUM_NODES", "PBS_NP"}},
    {"LSB_JOBID", {"LSB_JOBID", "LSB_HOSTS", "LSB_MCPU_HOSTS", "LSB_DJOB_*"}},
    {"PE_HOSTFILE", {"PE_HOSTFILE", "JOB_ID", "NHOSTS", "NSLOTS"}}};
// clang-format on

}  // namespace

void move_to_current_allocation(StoredQueue& queue) {
  const std::vector<std::string> environment = os::get_environment();
  for (const AllocationVariables& scheduler : kSchedulers) {
    const auto current_id = os::find_variable(environment, scheduler.id_name);
    if (!current_id) continue;
    queue.convert_environments(
        [&](std::vector<std::string>& variables, std::span<const std::string> kept_names) {
          const auto id = os::find_variable(variables, scheduler.id_name);
          if (!id || id == current_id) return;
          const auto is_replaced = [&](std::string_view entry) {
            const std::string_view name = os::get_variable_name(entry);
            return os::match_variable_name(name, scheduler.patterns) &&
                   std::ranges::count(kept_names, name) == 0;
          };
          std::erase_if(variables, is_replaced);
          std::ranges::copy_if(environment, std::back_inserter(variables), is_replaced);
        });
  }
}

}  // namespace banyan::cli
