// The values of --bind-to and --gpu-bind in the syntax of mpirun, Hydra, srun and Cray PALS.
#pragma once

#include <string>

#include "cli/request/binding_request.hpp"

namespace banyan::cli {

// Also the limit on CPU numbers.
inline constexpr uint32_t kMaxCpusPerRank = 8192;

// `value` has modifiers, and at most one object or list of CPUs. Throws UsageError.
void apply_bind_to(const std::string& value, BindingRequest& binding);

// A value of srun's --gpu-bind, or the GPUs' part of its --tres-bind. Returns nullopt for none.
// Throws UsageError.
std::optional<wire::GpuBindingT> parse_gpu_binding(const std::string& value);
// The one type that parse_gpu_binding refuses, but --gpus-per-rank implements.
bool is_closest_gpu_binding(const std::string& value);

}  // namespace banyan::cli
