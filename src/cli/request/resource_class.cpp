#include "cli/request/resource_class.hpp"

#include <xxhash.h>

#include <algorithm>

#include "os/process/environment.hpp"
#include "wire/frame.hpp"

namespace banyan::cli {
namespace {

bool is_gpu_list(std::string_view variable) {
  return std::ranges::count(os::kGpuListVariables, os::get_variable_name(variable)) != 0;
}

std::vector<std::string> select_gpu_lists(const std::vector<std::string>& variables) {
  std::vector<std::string> lists;
  std::ranges::copy_if(variables, std::back_inserter(lists), is_gpu_list);
  return lists;
}

}  // namespace

uint64_t compute_resource_class(const wire::JobSpecT& job) {
  const auto& gpu_binding = job.programs.front()->gpu_binding;
  const bool waits_for_gpus = gpu_binding && gpu_binding->is_exclusive;
  if (!waits_for_gpus && !(job.binding && job.binding->waits_for_cpus)) return 0;
  wire::JobSpecT demand;
  demand.environment = select_gpu_lists(job.environment);
  demand.explicit_variable_names = select_gpu_lists(job.explicit_variable_names);
  demand.launch_host = job.launch_host;
  demand.slurm_job_id = job.slurm_job_id;
  if (job.binding) demand.binding = std::make_unique<wire::BindingT>(*job.binding);
  for (const auto& program : job.programs) {
    auto& entry = demand.programs.emplace_back(std::make_unique<wire::ProgramT>());
    entry->environment = select_gpu_lists(program->environment);
    entry->cpus_per_rank = program->cpus_per_rank;
    if (waits_for_gpus) entry->gpu_binding = std::make_unique<wire::GpuBindingT>(*gpu_binding);
  }
  const Frame frame = make_frame(demand);
  const ByteSpan bytes = frame.header.get_span();
  return XXH64(bytes.data(), bytes.size(), 0) | 1;
}

}  // namespace banyan::cli
