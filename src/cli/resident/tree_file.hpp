// The tree file: all that a client needs to reach a resident tree. docs/ensembles.md specifies it.
// Every release must read every earlier format version.
#pragma once

#include <string>
#include <vector>

#include "core/topology/node_table.hpp"

namespace banyan::cli {

struct TreeFile {
  std::vector<uint8_t> key;
  NodeEntry root;  // the first root; any node knows the current one
  std::vector<NodeEntry> nodes;
};

// Most clients reach the first root, and the nodes take a millisecond per 300 to parse. All
// functions throw UsageError.
class TreeFileReader {
 public:
  explicit TreeFileReader(std::string path);

  const std::string& get_path() const { return path_; }
  const std::vector<uint8_t>& get_key() const { return tree_.key; }
  const NodeEntry& get_root() const { return tree_.root; }
  const std::vector<NodeEntry>& get_nodes();

 private:
  std::string path_;
  std::string unparsed_content_;  // empty once tree_.nodes is set
  TreeFile tree_;
};

std::string format_tree_file(const TreeFile& tree);

// All of these throw UsageError.
TreeFile parse_tree_file(std::string_view content);
// Checks that create_tree_file can succeed.
void check_tree_file_path(const std::string& path);
// The file appears complete, with mode 0600. It replaces nothing but an empty file.
void create_tree_file(const std::string& path, const TreeFile& tree);

}  // namespace banyan::cli
