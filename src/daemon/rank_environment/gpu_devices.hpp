// The GPUs of the daemon's machine.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/base/index_set.hpp"

namespace banyan {

inline constexpr std::string_view kRocmListVariable = "ROCR_VISIBLE_DEVICES";

struct GpuDevice {
  std::string variable_name;   // of its runtime's list
  uint32_t index = 0;          // among that runtime's GPUs; for CUDA, in the order of the PCI bus
  uint32_t default_index = 0;  // the same without CUDA_DEVICE_ORDER=PCI_BUS_ID
  uint32_t tile_count = 1;
  std::string uuid;     // empty if it is unknown
  std::string address;  // unique on the machine; empty if it is unknown
  IndexSet near_cpus;
};

// The batch job that runs the daemon. Its cgroup may number the GPUs from 0.
struct GpuScope {
  std::string name;  // empty outside a job
  bool is_slurm_job = false;
  bool is_resident = false;  // a job's submitter need not be in the batch job that has the nodes
};

GpuScope find_gpu_scope(std::span<const std::string> daemon_environment, bool is_resident);

// The first successful call runs banyan-hwloc and blocks. Thread-safe. Throws std::runtime_error.
std::span<const GpuDevice> list_gpu_devices();

// `entry` of the list `variable_name` is an index, DEVICE.TILE, or a prefix of a UUID. Returns
// nullptr if it names none of `devices`.
const GpuDevice* find_gpu_device(std::span<const GpuDevice> devices, std::string_view variable_name,
                                 std::string_view entry, bool has_pci_order);

// In Level Zero's FLAT and COMBINED hierarchies, an index counts the tiles of all GPUs. Returns the
// entry that names the same in the COMPOSITE one, or `entry` if it is no such index.
std::string convert_flat_index(std::span<const GpuDevice> devices, const std::string& entry);

// Whether the machine has AMD's GPUs and none of NVIDIA. Blocks and throws like list_gpu_devices.
bool has_only_rocm_devices();

}  // namespace banyan
