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
  // The runtime takes its entries as indexes among the GPUs that the first list leaves.
  bool is_relative = false;
};

// The entries of a list's value that runtimes use.
std::vector<std::string> parse_gpu_list(std::string_view value);

// The lists to divide, which have equal lengths: the user's if there are any, else the scheduler's.
std::vector<GpuList> find_gpu_lists(const wire::ProgramT& program,
                                    std::span<const std::string> job_environment,
                                    std::span<const std::string> explicit_variable_names);

// HIP and OpenCL see only the GPUs of ROCR_VISIBLE_DEVICES. If that is among `lists` on a machine
// with AMD's GPUs, makes it the first, and the others relative. May block and throw like
// list_gpu_devices.
void mark_relative_lists(std::vector<GpuList>& lists);

// All of the machine's GPUs for the first of CUDA, ROCm and Level Zero that has some. Blocks and
// throws like list_gpu_devices.
GpuList discover_gpu_list();

}  // namespace banyan
