#pragma once

#include <map>
#include <string>
#include <vector>

#include "core/base/index_set.hpp"

namespace banyan::cli {

// Reads LSF's LSB_AFFINITY_HOSTFILE, which has a line "HOST CPU,CPU,... [NUMA_NODES POLICY]" for
// each task, or none in a job without affinity. Returns the tasks' CPUs by host. Throws UsageError.
std::map<std::string, std::vector<IndexSet>> read_lsf_affinity_file(const std::string& path);

}  // namespace banyan::cli
