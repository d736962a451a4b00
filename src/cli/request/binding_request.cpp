#include "cli/request/binding_request.hpp"

namespace banyan::cli {

std::unique_ptr<wire::BindingT> make_binding(const BindingRequest& request, bool has_cpu_counts) {
  using enum wire::TopologyLevel;
  const bool selects_cpus = has_cpu_counts || request.cpus_per_rank || request.unit ||
                            request.default_unit || request.mask_level ||
                            !request.listed_cpus.empty() || request.divides_node;
  const bool is_requested = selects_cpus || request.spread_level;
  if (request.is_disabled || (!is_requested && request.assigned_cpus.empty())) return nullptr;
  auto binding = std::make_unique<wire::BindingT>();
  binding->uses_task_cpus = !is_requested;
  binding->divides_node = request.divides_node && !has_cpu_counts && !request.cpus_per_rank;
  binding->unit = request.unit.value_or(request.default_unit.value_or(wire::CpuUnit::Automatic));
  binding->mask_level = request.mask_level.value_or(HardwareThread);
  binding->spread_level = request.spread_level.value_or(Machine);
  binding->listed_cpus = request.listed_cpus;
  // As in mpirun, Hydra and srun, an object above a core is the default of the other option.
  if (!selects_cpus && binding->spread_level != Machine) {
    binding->mask_level = binding->spread_level;
  } else if (binding->mask_level > Core && !request.spread_level && !request.fills_sockets) {
    binding->spread_level = binding->mask_level;
  }
  return binding;
}

}  // namespace banyan::cli
