#include "cli/inherited/slurm_gpu_binding.hpp"

#include "cli/hosts/allocation.hpp"
#include "cli/hosts/slurm_gpus.hpp"
#include "cli/request/binding_values.hpp"
#include "cli/text/host_pattern.hpp"
#include "cli/text/usage_error.hpp"

namespace banyan::cli {
namespace {

// Returns the GPUs' type in "gres/gpu:TYPE+gres/NAME:TYPE". Slurm derives per_task for every
// resource of --tres-per-task, and ranks share those of the node.
std::optional<std::string> find_gpu_type(const std::string& value) {
  std::optional<std::string> gpu_type;
  for (std::string_view field : split_fields(value, "+")) {
    if (field.starts_with("gres/")) field.remove_prefix(field.find('/') + 1);
    const std::string_view resource = field.substr(0, field.find(':'));
    std::string_view type = field.substr(field.find(':') + 1);
    if (type.starts_with("verbose,")) type.remove_prefix(type.find(',') + 1);
    if (resource == "gpu") {
      gpu_type = type;
    } else if (type != "none" && !type.starts_with("per_task")) {
      throw UsageError("only GPUs can be bound, so remove {:?}", field);
    }
  }
  return gpu_type;
}

}  // namespace

std::optional<wire::GpuBindingT> find_slurm_gpu_binding(Environment environment,
                                                        const std::string& suffix) {
  std::optional<wire::GpuBindingT> binding;
  bool has_type = false;
  const auto apply_type = [&](const std::optional<std::string>& type) {
    if (type && !std::exchange(has_type, true)) binding = parse_gpu_binding(*type);
  };
  // A script sets this variable to override the one that sbatch has derived.
  parse_variable(environment, "SLURM_GPU_BIND" + suffix, apply_type);
  parse_variable(environment, "SLURM_TRES_BIND" + suffix,
                 [&](const std::string& value) { apply_type(find_gpu_type(value)); });
  if (const uint32_t count = find_gpus_per_task(environment, suffix)) {
    apply_type(fmt::format("per_task:{}", count));
  }
  for (const char* name : {"SLURM_NTASKS_PER_GPU", "SLURM_NTASKS_PER_TRES"}) {
    parse_variable(environment, name + suffix,
                   [&](const std::string& value) { apply_type("single:" + value); });
  }
  return binding;
}

}  // namespace banyan::cli
