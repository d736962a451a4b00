// For the commands that read the I/O devices.
#pragma once

#include <hwloc.h>

#include <cstdio>
#include <cstdlib>

namespace banyan {

// Returns nullptr after a failure.
inline hwloc_topology_t load_topology(hwloc_type_filter_e io_filter) {
  hwloc_topology_t topology = nullptr;
  if (hwloc_topology_init(&topology) != 0 ||
      hwloc_topology_set_io_types_filter(topology, io_filter) != 0 ||
      hwloc_topology_load(topology) != 0) {
    std::perror("cannot read the CPU topology");
    return nullptr;
  }
  return topology;
}

// The ranks wait for the exit, and hwloc's I/O plugins leak memory that a sanitizer would report.
[[noreturn]] inline void exit_without_cleanup() {
  std::fflush(stdout);
  std::_Exit(EXIT_SUCCESS);
}

}  // namespace banyan
