#include "daemon/ranks/rank_settings.hpp"

#include <fmt/format.h>

#include "daemon/rank_environment/job_hosts.hpp"
#include "os/process/resources.hpp"

namespace banyan {
namespace {

// The limit that a rank has unless the job changes it.
rlimit get_inherited_limit(int resource) {
  rlimit limit{};
  ::getrlimit(resource, &limit);
  return resource == RLIMIT_NOFILE ? os::get_original_descriptor_limit().value_or(limit) : limit;
}

// Adds the task_cpus of the node's host.
std::optional<wire::BindingT> select_node_binding(const Job& job, NodeIndex node) {
  if (!job.spec.binding) return std::nullopt;
  wire::BindingT binding = *job.spec.binding;
  if (job.spec.assigned_cpus.empty()) return binding;
  const std::string host = list_job_hosts(job.spec).at(job.map.get_job_node_index(node));
  for (const auto& entry : job.spec.assigned_cpus) {
    if (is_same_host(entry->host, host)) binding.task_cpus = entry->task_cpus;
  }
  if (binding.task_cpus.empty() && binding.uses_task_cpus) return std::nullopt;
  return binding;
}

}  // namespace

RankSettings::RankSettings(const Job& job, NodeIndex node)
    : file_mode_mask_(job.spec.file_mode_mask) {
  if (job.spec.reports_cpu_masks) reported_ranks_ = job.local_ranks;
  binding_ = select_node_binding(job, node);
  select_limits(job.spec.resource_limits);
}

void RankSettings::select_limits(const std::vector<wire::ResourceLimit>& soft_limits) {
  for (const auto& [resource, name, is_lower_bound] : os::kPropagatedResources) {
    const auto requested = std::ranges::find(soft_limits, resource, &wire::ResourceLimit::resource);
    if (requested == soft_limits.end()) continue;
    const rlimit inherited = get_inherited_limit(resource);
    if (requested->value() > inherited.rlim_max) clamped_limit_names_.push_back(name);
    const rlim_t value = std::clamp<rlim_t>(
        requested->value(), is_lower_bound ? inherited.rlim_cur : 0, inherited.rlim_max);
    if (value != inherited.rlim_cur) {
      changed_limits_.push_back({resource, {value, inherited.rlim_max}});
    }
  }
}

std::vector<std::string> RankSettings::acquire_resources(const std::vector<uint32_t>& cpu_counts) {
  std::vector<std::string> warnings;
  if (!clamped_limit_names_.empty()) {
    warnings.push_back(
        fmt::format("ranks get the hard limit, which is below the launcher's soft limit, for: {}",
                    fmt::join(clamped_limit_names_, ", ")));
  }
  if (binding_) {
    cpu_reservation_ = reserve_cpus(*binding_, cpu_counts);
    if (!cpu_reservation_) warnings.emplace_back("ranks are not bound: too few CPUs are free");
  }
  if (!reported_ranks_.empty()) {
    warnings.push_back(describe_cpu_masks(reported_ranks_.to_vector(), cpu_reservation_));
  }
  return warnings;
}

void RankSettings::apply_to_options(uint32_t local_rank, os::ProcessOptions& options) const {
  options.resource_limits = changed_limits_;
  options.file_mode_mask = file_mode_mask_;
  if (cpu_reservation_) options.cpu_numbers = cpu_reservation_->rank_masks[local_rank];
}

}  // namespace banyan
