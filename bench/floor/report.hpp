#pragma once

#include <vector>

#include "options.hpp"

namespace floor_probe {

struct MachineResult {
  uint64_t host_index = 0;
  double duration_s = 0;
  uint64_t count = 0;  // the sum of NodeResult::count
};

struct Repeat {
  std::vector<MachineResult> process_start;
  std::vector<MachineResult> process_exit;  // not part of the floor
  std::vector<MachineResult> transfer;
};

// Prints text and then one line of JSON, which is also written to options.json_path if that is set.
void print_report(const Options& options, const std::vector<Repeat>& repeats);

}  // namespace floor_probe
