// The probe's TCP connections, all opened before any timing.
//
// Control connections form a tree of machines. Data streams bring the other machines' values into a
// machine once, divided among its nodes; each node receives the rest of the table from the previous
// node of the same machine. Every machine and every node sends as many bytes as it receives.
#pragma once

#include <vector>

#include "options.hpp"

namespace floor_probe {

// A node sends byte_count bytes on one socket and receives byte_count bytes on the other.
struct StreamPair {
  size_t node_index = 0;
  size_t destination_host_index = 0;
  size_t byte_count = 0;
  int send_fd = -1;
  int receive_fd = -1;
};

struct Connections {
  int parent_fd = -1;
  std::vector<int> child_fds;
  std::vector<StreamPair> streams;
};

// Blocks until all peers of this machine are connected.
Connections open_connections(const Options& options);

}  // namespace floor_probe
