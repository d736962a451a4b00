#include "daemon/rank_environment/gpu_devices.hpp"

#include <algorithm>
#include <sstream>

#include "daemon/rank_environment/hwloc_command.hpp"

namespace banyan {
namespace {

// hwloc_helper/gpu_discovery.hpp has the format.
std::vector<GpuDevice> discover_devices() {
  std::vector<GpuDevice> devices;
  std::istringstream lines(run_hwloc_command({"--gpus"}));
  for (std::string line; std::getline(lines, line);) {
    std::istringstream fields(line);
    GpuDevice device;
    fields >> device.variable_name >> device.uuid;
    if (device.uuid == "-") device.uuid.clear();
    device.index = std::ranges::count(devices, device.variable_name, &GpuDevice::variable_name);
    for (uint32_t cpu_number = 0; fields >> cpu_number;) device.near_cpus.insert(cpu_number);
    devices.push_back(std::move(device));
  }
  return devices;
}

}  // namespace

std::span<const GpuDevice> list_gpu_devices() {
  static const std::vector<GpuDevice> devices = discover_devices();
  return devices;
}

const GpuDevice* find_gpu_device(std::span<const GpuDevice> devices, std::string_view variable_name,
                                 std::string_view entry) {
  // Only ROCm reads the lists of other runtimes.
  if (std::ranges::count(devices, variable_name, &GpuDevice::variable_name) == 0) {
    variable_name = "ROCR_VISIBLE_DEVICES";
  }
  const auto device = std::ranges::find_if(devices, [&](const GpuDevice& candidate) {
    return candidate.variable_name == variable_name &&
           (entry.starts_with("GPU-")
                ? candidate.uuid.starts_with(entry)
                : entry.substr(0, entry.find('.')) == std::to_string(candidate.index));
  });
  return device == devices.end() ? nullptr : &*device;
}

}  // namespace banyan
