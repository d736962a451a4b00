// The process that stands for one node. It reads a Command from its control socket, executes it and
// replies with a NodeResult, until end of file.
#pragma once

#include <array>
#include <vector>

#include "connections.hpp"
#include "options.hpp"

namespace floor_probe {

// How a stream is sent and stored. Which is fastest depends on the machine
// (journal/floor-probe.md).
enum class Method : uint8_t { kSplice, kWrite, kHugePages };
inline constexpr std::array kMethodNames{"splice", "write", "huge-pages"};

struct Command {
  // Ends the processes and frees the memory of the previous command, and does nothing else.
  bool is_reset = false;
  Method method{};
  Traffic traffic;  // transferred while the processes start
};

struct NodeResult {
  double end_time_s = 0;
  uint64_t process_count = 0;
  uint64_t byte_count = 0;  // received
};

void run_node(const Options& options, int control_fd, const std::vector<StreamPair>& streams);

}  // namespace floor_probe
