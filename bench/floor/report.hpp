#pragma once

#include <vector>

#include "options.hpp"

namespace floor_probe {

struct MachineResult {
  uint64_t host_index = 0;
  double duration_s = 0;
  uint64_t process_count = 0;
  uint64_t byte_count = 0;
};

// One timed start of the processes, with the transfer that overlapped it.
struct Sample {
  std::string pattern;  // empty: no transfer
  std::string method;   // likewise
  std::vector<MachineResult> machines;
};

// Prints text and then one line of JSON, which is also written to options.json_path if that is set.
void print_report(const Options& options, const std::vector<Sample>& samples);

}  // namespace floor_probe
