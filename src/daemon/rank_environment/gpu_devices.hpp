// The GPUs of the daemon's machine.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/base/index_set.hpp"

namespace banyan {

struct GpuDevice {
  std::string variable_name;  // of its runtime's list
  uint32_t index = 0;         // among that runtime's GPUs, in the order of the PCI bus
  std::string uuid;           // empty if it is unknown
  IndexSet near_cpus;
};

// The first successful call runs banyan-hwloc and blocks. Thread-safe. Throws std::runtime_error.
std::span<const GpuDevice> list_gpu_devices();

// `entry` of the list `variable_name` is an index, DEVICE.TILE, or a prefix of a UUID. Returns
// nullptr if it names none of `devices`.
const GpuDevice* find_gpu_device(std::span<const GpuDevice> devices, std::string_view variable_name,
                                 std::string_view entry);

}  // namespace banyan
