#include "daemon/rank_environment/gpu_devices.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <sstream>

#include "daemon/rank_environment/hwloc_command.hpp"
#include "os/process/environment.hpp"
#include "os/process/variable_origins.hpp"

namespace banyan {
namespace {

// hwloc_helper/gpu_discovery.hpp has the format.
std::vector<GpuDevice> discover_devices() {
  std::vector<GpuDevice> devices;
  std::istringstream lines(run_hwloc_command({"--gpus"}));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    GpuDevice device;
    int default_index = -1;
    fields >> device.variable_name >> device.uuid >> default_index >> device.tile_count >>
        device.address;
    if (device.address == "-") device.address.clear();
    if (device.uuid == "-") device.uuid.clear();
    device.index = std::ranges::count(devices, device.variable_name, &GpuDevice::variable_name);
    device.default_index = default_index < 0 ? device.index : default_index;
    for (uint32_t cpu_number = 0; fields >> cpu_number;) device.near_cpus.insert(cpu_number);
    devices.push_back(std::move(device));
  }
  return devices;
}

}  // namespace

GpuScope find_gpu_scope(std::span<const std::string> daemon_environment, bool is_resident) {
  const std::string job = os::find_scheduler_job(daemon_environment);
  // Several nodes of Slurm can share a machine.
  const auto node_name = os::find_variable(daemon_environment, "SLURMD_NODENAME").value_or("");
  return {.name = job.empty() ? job : fmt::format("{}/{}", job, node_name),
          .is_slurm_job = job.starts_with("SLURM_"),
          .is_resident = is_resident};
}

std::span<const GpuDevice> list_gpu_devices() {
  static const std::vector<GpuDevice> devices = discover_devices();
  return devices;
}

const GpuDevice* find_gpu_device(std::span<const GpuDevice> devices, std::string_view variable_name,
                                 std::string_view entry, bool has_pci_order) {
  // Only ROCm reads the lists of other runtimes.
  if (std::ranges::count(devices, variable_name, &GpuDevice::variable_name) == 0) {
    variable_name = kRocmListVariable;
  }
  const auto device = std::ranges::find_if(devices, [&](const GpuDevice& candidate) {
    return candidate.variable_name == variable_name &&
           (entry.starts_with("GPU-")
                ? candidate.uuid.starts_with(entry)
                : entry.substr(0, entry.find('.')) ==
                      std::to_string(has_pci_order ? candidate.index : candidate.default_index));
  });
  return device == devices.end() ? nullptr : &*device;
}

std::string convert_flat_index(std::span<const GpuDevice> devices, const std::string& entry) {
  uint32_t flat_index = 0;
  for (const GpuDevice& device : devices) {
    if (!device.variable_name.starts_with("ZE_")) continue;
    for (uint32_t tile = 0; tile < device.tile_count; ++tile) {
      if (entry != std::to_string(flat_index++)) continue;
      return device.tile_count == 1 ? std::to_string(device.index)
                                    : fmt::format("{}.{}", device.index, tile);
    }
  }
  return entry;
}

bool has_only_rocm_devices() {
  const auto count_devices = [](std::string_view variable_name) {
    return std::ranges::count(list_gpu_devices(), variable_name, &GpuDevice::variable_name);
  };
  return count_devices(kRocmListVariable) != 0 && count_devices("CUDA_VISIBLE_DEVICES") == 0;
}

}  // namespace banyan
