#include "daemon/rank_environment/gpu_lists.hpp"

#include <algorithm>
#include <ranges>

#include "daemon/rank_environment/gpu_devices.hpp"
#include "os/process/environment.hpp"

namespace banyan {

std::vector<std::string> parse_gpu_list(std::string_view value) {
  std::vector<std::string> gpus;
  for (const auto field : std::views::split(value, ',')) {
    std::string gpu;
    std::ranges::remove_copy(field, std::back_inserter(gpu), ' ');
    // Runtimes ignore the entries from an invalid one on. Old releases of Slurm set the last.
    if (gpu.empty() || gpu.starts_with('-') || gpu == "NoDevFiles") break;
    gpus.push_back(std::move(gpu));
  }
  return gpus;
}

std::vector<GpuList> find_gpu_lists(const wire::ProgramT& program,
                                    std::span<const std::string> job_environment,
                                    std::span<const std::string> explicit_variable_names) {
  std::vector<GpuList> lists;
  for (const std::string_view name : os::kGpuListVariables) {
    const auto own_value = os::find_variable(program.environment, name);
    const auto value = own_value ? own_value : os::find_variable(job_environment, name);
    if (!value) continue;
    lists.push_back({name, parse_gpu_list(*value),
                     own_value || std::ranges::count(explicit_variable_names, name) != 0});
  }
  if (lists.empty()) return lists;
  const GpuList reference = std::ranges::max(lists, {}, &GpuList::is_explicit);
  std::erase_if(lists, [&](const GpuList& list) {
    return list.is_explicit != reference.is_explicit || list.gpus.size() != reference.gpus.size();
  });
  return lists;
}

void mark_relative_lists(std::vector<GpuList>& lists) {
  const auto rocm_list = std::ranges::find(lists, kRocmListVariable, &GpuList::variable_name);
  if (lists.size() < 2 || rocm_list == lists.end() || !has_only_rocm_devices()) return;
  std::iter_swap(lists.begin(), rocm_list);
  for (GpuList& list : std::span(lists).subspan(1)) {
    list.is_relative = !list.variable_name.starts_with("ZE_");
  }
}

GpuList discover_gpu_list() {
  for (const std::string_view name : os::kGpuListVariables) {
    GpuList list{name};
    for (const GpuDevice& device : list_gpu_devices()) {
      if (device.variable_name != name) continue;
      // hwloc's UUIDs of AMD GPUs are not always those of ROCm.
      const bool uses_uuid = name.starts_with("CUDA_") && !device.uuid.empty();
      list.gpus.push_back(uses_uuid ? device.uuid : std::to_string(device.index));
      if (name.starts_with("CUDA_") && !uses_uuid) {
        list.order_variable = "CUDA_DEVICE_ORDER=PCI_BUS_ID";
      }
      if (name.starts_with("ZE_")) list.order_variable = "ZE_FLAT_DEVICE_HIERARCHY=COMPOSITE";
    }
    if (!list.gpus.empty()) return list;
  }
  return {};
}

}  // namespace banyan
