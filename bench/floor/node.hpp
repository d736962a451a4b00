// The process that stands for one node. It reads a Phase from its control socket, executes it and
// replies with a NodeResult, until end of file.
#pragma once

#include <vector>

#include "connections.hpp"
#include "options.hpp"

namespace floor_probe {

enum class Phase : uint8_t { kReset, kStartProcesses, kEndProcesses, kTransferTable };

struct NodeResult {
  double end_time_s = 0;
  uint64_t count = 0;  // processes started, or bytes stored in shared memory
};

void run_node(const Options& options, int control_fd, const std::vector<StreamPair>& streams);

}  // namespace floor_probe
