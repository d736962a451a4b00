// The variables, such as CUDA_VISIBLE_DEVICES, whose entries a node divides among its ranks.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "wire/job_spec_generated.h"

namespace banyan {

struct GpuList {
  std::string_view variable_name;
  std::vector<std::string> gpus;  // indexes or UUIDs
  bool is_explicit = false;
  // Makes the runtime number the GPUs as this list does, or is empty.
  std::string_view order_variable;
};

// The lists to divide, which have equal lengths: the user's if there are any, else the scheduler's.
std::vector<GpuList> find_gpu_lists(const wire::ProgramT& program,
                                    std::span<const std::string> job_environment,
                                    std::span<const std::string> explicit_variable_names);

// All of the machine's GPUs for the first of CUDA, ROCm and Level Zero that has some. Blocks and
// throws like list_gpu_devices.
GpuList discover_gpu_list();

}  // namespace banyan
