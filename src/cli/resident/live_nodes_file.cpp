#include "cli/resident/live_nodes_file.hpp"

#include <filesystem>

namespace banyan::cli {

std::string get_live_nodes_path(const std::string& tree_path) { return tree_path + ".nodes"; }

void save_live_nodes(const std::string& tree_path, const TreeFile& tree, const NodeTable& table,
                     const IndexSet& dead_nodes) {
  TreeFile file{.key = tree.key,
                .root = tree.root,
                .loopback_scope = tree.loopback_scope,
                .original_path = tree.original_path};
  for (NodeIndex node = 0; node < table.get_node_count(); ++node) {
    file.nodes.push_back(table.get_entry(node));
    if (dead_nodes.contains(node)) file.nodes.back().endpoint = {};
  }
  const std::string path = resolve_tree_path(tree_path);
  replace_tree_file(get_live_nodes_path(path), file);
  if (std::error_code error; holds_tree(tree.original_path, tree.root.incarnation) &&
                             !std::filesystem::equivalent(path, tree.original_path, error)) {
    replace_tree_file(get_live_nodes_path(tree.original_path), file);
  }
}

std::vector<NodeEntry> load_live_nodes(const std::string& tree_path, const TreeFile& tree) {
  std::vector<NodeEntry> nodes = tree.nodes;
  for (const std::string& path : {resolve_tree_path(tree_path), tree.original_path}) {
    if (!holds_tree(get_live_nodes_path(path), tree.root.incarnation)) continue;
    TreeFile file = read_tree_file(get_live_nodes_path(path));
    if (file.nodes.size() > nodes.size()) nodes = std::move(file.nodes);
  }
  return nodes;
}

}  // namespace banyan::cli
