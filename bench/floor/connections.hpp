// The probe's TCP connections, all opened before any timing.
//
// Control connections form a tree of machines. Data streams bring the values that it reads into a
// machine once, divided among its nodes; each node receives the rest of its values from the
// previous node of the same machine. Every machine and every node sends as many bytes as it
// receives.
#pragma once

#include <vector>

#include "options.hpp"
#include "traffic.hpp"

namespace floor_probe {

// A node sends get_byte_count bytes on one socket and receives as many on the other.
struct StreamPair {
  size_t get_byte_count(const Traffic& traffic) const {
    if (remote_stream_count == 0) return traffic.local_bytes;
    return (traffic.remote_bytes + remote_stream_index) / remote_stream_count;
  }

  size_t node_index = 0;
  size_t destination_host_index = 0;
  size_t remote_stream_index = 0;
  size_t remote_stream_count = 0;  // of the node; 0 in the stream inside the machine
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
