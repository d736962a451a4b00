#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "core/base/index_set.hpp"
#include "core/base/transport.hpp"
#include "core/base/types.hpp"
#include "wire/node_table_generated.h"

namespace banyan {

struct NodeEntry {
  Endpoint endpoint;
  uint64_t incarnation = 0;  // see incarnation.hpp
  // Nodes that were started with the same host name have the same machine_index.
  uint32_t machine_index = 0;
};

bool are_addresses_equal(std::span<const wire::IpAddress> left,
                         std::span<const wire::IpAddress> right);

// The result of the launch's commit phase: identical on every daemon, and extended only by joins.
// It is read in its wire encoding: 4 bytes per node, plus the addresses once per run of nodes on
// one machine. A join omits the entries of dead nodes, so the size follows the live ones.
class NodeTable {
 public:
  NodeTable(uint32_t radix, const NodeEntry& root, const std::vector<NodeEntry>& nodes,
            bool is_resident = false);
  // Shares the frame's buffer. Returns nullopt if it is not a well-formed wire::NodeColumns.
  static std::optional<NodeTable> from_frame(const Frame& frame);
  const Frame& get_frame() const { return frame_; }
  // A table that shares this one's buffer. Its get_frame still names the first root.
  std::shared_ptr<const NodeTable> replace_root(const NodeEntry& root) const;

  // `nodes` is not empty. The result has no entries for omitted_nodes.
  NodeTable append_nodes(std::span<const NodeEntry> nodes,
                         const IndexSet& omitted_nodes = {}) const;

  // A resident tree needs a quorum of its nodes, and replaces a lost root.
  bool is_resident() const { return columns_->is_resident(); }
  uint32_t get_radix() const { return columns_->radix(); }
  // Dead and omitted nodes count too.
  uint32_t get_node_count() const { return node_count_; }
  IndexSet get_omitted_nodes() const;
  uint32_t get_launch_node_count() const { return node_count_ - columns_->added_node_count(); }
  // Both accept kRootNode, and throw std::out_of_range for any other index past the last node.
  // An omitted node has no address, and is on no other node's machine.
  NodeEntry get_entry(NodeIndex node) const;
  uint32_t get_machine_index(NodeIndex node) const;
  // Does not find the root.
  std::optional<NodeIndex> find_node(uint64_t incarnation) const;
  // The number of nodes on the machine of `node`, itself included.
  uint32_t count_machine_nodes(NodeIndex node, const IndexSet& ignored_nodes = {}) const;
  bool are_all_nodes_on_machine_of(NodeIndex node) const {
    return count_machine_nodes(node) == root_entry_index_;
  }

 private:
  explicit NodeTable(Frame frame);

  bool is_consistent() const;
  uint64_t get_incarnation(uint32_t entry_index) const;
  uint32_t count_entries_below(NodeIndex node) const;
  std::optional<uint32_t> find_entry_index(NodeIndex node) const;
  size_t find_run_index(uint32_t entry_index) const;

  Frame frame_;
  const wire::NodeColumns* columns_;
  std::span<const wire::MachineRun> runs_;
  std::span<const wire::NodeGap> gaps_;
  uint32_t root_entry_index_;
  uint32_t node_count_;
  std::optional<NodeEntry> replaced_root_;
};

}  // namespace banyan
