#pragma once

#include <string>
#include <vector>

namespace banyan {

struct HostRange {
  std::string pattern;  // "gpu7" or "node[001-100]"
  size_t host_count = 1;
};

// Omits repeated hosts, and folds three or more names that differ only in a consecutive last
// number. Without `allows_suffix`, no pattern has text after its brackets, which Slurm rejects.
std::vector<HostRange> fold_host_names(const std::vector<std::string>& hosts, bool allows_suffix);

// For example "node[001-100], gpu7 and 12 more".
std::string format_host_ranges(const std::vector<std::string>& hosts, size_t max_range_count);

}  // namespace banyan
