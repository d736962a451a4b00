// The bytes that a read pattern of banyan-bench forces into each machine and each node.
#pragma once

#include "options.hpp"

namespace floor_probe {

// Per node. A value enters a machine once, however many of its nodes read it.
struct Traffic {
  size_t remote_bytes = 0;  // the node's share of what enters its machine
  size_t local_bytes = 0;   // the rest of what its ranks read from other nodes
};

// Counts the distinct values that the first machine reads, so all instances get the same result.
// `pattern` is an element of options.patterns.
Traffic compute_traffic(const Options& options, const std::string& pattern);

// The accepted elements of Options::patterns.
std::vector<std::string> list_pattern_names();

}  // namespace floor_probe
