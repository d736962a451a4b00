#include "cli/request/gpu_lists.hpp"

#include <algorithm>
#include <fstream>

#include "cli/text/host_pattern.hpp"
#include "os/process/environment.hpp"

namespace banyan::cli {
namespace {

using GpuList = std::vector<std::string>;

constexpr std::string_view kDigits = "0123456789";

// "gpu2" and "n1-gpu2" become "2".
std::string get_trailing_number(std::string_view name) {
  return std::string(name.substr(name.find_last_not_of(kDigits) + 1));
}

// Torque's lines are HOST-gpuN, and begin with the host of the job's script.
GpuList read_pbs_gpus(const std::string& path) {
  GpuList gpus;
  std::ifstream file(path);
  std::string first_host;
  for (std::string entry; file >> entry;) {
    const std::string host = entry.substr(0, entry.rfind("-gpu"));
    if (gpus.empty()) first_host = host;
    if (host == first_host) gpus.push_back(get_trailing_number(entry));
  }
  return gpus;
}

// The GPUs that schedulers say they have assigned on this host.
std::vector<GpuList> list_assignments(std::span<const std::string> environment) {
  constexpr auto kPatterns = std::to_array<std::string_view>({"SLURM_JOB_GPUS", "SLURM_STEP_GPUS",
                                                              "CUDA_VISIBLE_DEVICES_ORIG",
                                                              "SGE_HGR_*", "BANYAN_ASSIGNED_GPUS"});
  std::vector<GpuList> assignments;
  for (const std::string& entry : environment) {
    const std::string_view name = os::get_variable_name(entry);
    const std::string value = entry.substr(entry.find('=') + 1);
    if (name == "PBS_GPUFILE") assignments.push_back(read_pbs_gpus(value));
    if (!os::match_variable_name(name, kPatterns)) continue;
    std::ranges::transform(split_fields(value, ", "),
                           std::back_inserter(assignments.emplace_back()), get_trailing_number);
  }
  return assignments;
}

bool is_user_list(std::string_view value, std::span<const GpuList> assignments) {
  const auto gpus = split_fields(value, ",");
  const auto has_same_size = [&](const GpuList& other) { return other.size() == gpus.size(); };
  if (value.find_first_not_of("0123456789,.-") != std::string_view::npos) {
    // PBS, and Slurm with MIG devices, list UUIDs, whose numbers are unknown.
    return !assignments.empty() && std::ranges::none_of(assignments, has_same_size);
  }
  // If a cgroup hides the other GPUs, the assigned ones are numbered from 0.
  GpuList renumbered_gpus;
  for (size_t index = 0; index < gpus.size(); ++index) {
    renumbered_gpus.push_back(std::to_string(index));
  }
  return std::ranges::none_of(assignments, [&](const GpuList& assigned_gpus) {
    return has_same_size(assigned_gpus) &&
           (std::ranges::equal(gpus, assigned_gpus) || std::ranges::equal(gpus, renumbered_gpus));
  });
}

}  // namespace

std::vector<std::string> find_user_gpu_lists(std::span<const std::string> environment,
                                             bool has_site_task_prolog) {
  // Slurm does not say which GPUs hold a job's shards, nor which of a step's a task is bound to.
  if (os::find_variable(environment, "SLURM_SHARDS_ON_NODE") ||
      os::find_variable(environment, "SLURMD_TRES_BIND")) {
    return {};
  }
  const std::vector<GpuList> assignments = list_assignments(environment);
  if (assignments.empty() && has_site_task_prolog) return {};
  std::vector<std::string> names;
  for (const std::string_view name : os::kGpuListVariables) {
    const auto value = os::find_variable(environment, name);
    if (value && is_user_list(*value, assignments)) names.emplace_back(name);
  }
  return names;
}

}  // namespace banyan::cli
