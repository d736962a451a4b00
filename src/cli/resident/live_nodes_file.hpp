// FILE.nodes, beside a tree file: a tree file too, with the nodes as of the last `banyan nodes
// add`. A dead node has no address there. The tree file itself never changes, because its root
// locks it.
#pragma once

#include "cli/resident/tree_file.hpp"

namespace banyan::cli {

std::string get_live_nodes_path(const std::string& tree_path);

// Beside `tree_path`, and beside the original if that is a copy. Throws UsageError.
void save_live_nodes(const std::string& tree_path, const TreeFile& tree, const NodeTable& table,
                     const IndexSet& dead_nodes);
// The newest list of either file, or else tree.nodes.
std::vector<NodeEntry> load_live_nodes(const std::string& tree_path, const TreeFile& tree);

}  // namespace banyan::cli
