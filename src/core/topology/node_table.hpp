#pragma once

#include <cstdint>
#include <vector>

#include "core/base/transport.hpp"
#include "core/base/types.hpp"

namespace banyan {

struct NodeEntry {
  Endpoint endpoint;
  uint64_t incarnation = 0;  // random, per process
  // Nodes that were started with the same host name have the same machine_index.
  uint32_t machine_index = 0;
};

// The result of the launch's commit phase: identical on every daemon, and immutable.
struct NodeTable {
  uint32_t radix = 0;
  NodeEntry root;
  std::vector<NodeEntry> nodes;

  uint32_t get_radix() const { return radix; }
  uint32_t get_machine_index(NodeIndex node) const { return get_entry(node).machine_index; }
  uint32_t get_node_count() const { return static_cast<uint32_t>(nodes.size()); }
  const NodeEntry& get_entry(NodeIndex node) const {
    return node == kRootNode ? root : nodes.at(node);
  }
};

}  // namespace banyan
