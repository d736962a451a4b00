// What the options say about the CPUs of ranks.
#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "core/base/index_set.hpp"
#include "wire/job_spec_generated.h"

namespace banyan::cli {

struct BindingRequest {
  bool is_disabled = false;
  bool is_verbose = false;
  std::optional<wire::CpuUnit> unit;
  std::optional<wire::CpuUnit> default_unit;  // what the object of --bind-to implies
  std::optional<wire::TopologyLevel> mask_level;
  std::optional<wire::TopologyLevel> spread_level;
  bool fills_sockets = false;             // no default spread_level; binds no rank by itself
  std::optional<uint32_t> cpus_per_rank;  // for programs that give none
  std::vector<wire::ListedCpus> listed_cpus;
  bool divides_node = false;
  std::map<std::string, std::vector<IndexSet>> assigned_cpus;  // a scheduler's, by host and task
};

// Returns null if ranks are not bound. has_cpu_counts: some program has a cpus_per_rank of its own.
std::unique_ptr<wire::BindingT> make_binding(const BindingRequest& request, bool has_cpu_counts);

}  // namespace banyan::cli
