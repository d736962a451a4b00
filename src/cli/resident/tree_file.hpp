// The tree file: all that a client needs to reach a resident tree. docs/ensembles.md specifies it.
// Every release must read every earlier format version.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "core/topology/node_table.hpp"

namespace banyan::cli {

// Identifies a loopback interface.
struct LoopbackScope {
  std::string host;
  std::string boot_id;
  std::string network_namespace;
};

LoopbackScope get_loopback_scope();
// Also true after a reboot of its host, which has ended all of its listeners.
bool is_current_loopback_scope(const LoopbackScope& scope);

struct TreeFile {
  std::vector<uint8_t> key;
  NodeEntry root;  // the first root; any node knows the current one
  std::vector<NodeEntry> nodes;
  std::optional<LoopbackScope> loopback_scope;  // if the tree has only loopback addresses
  std::string original_path;     // absolute, where `banyan start` created the file; may be empty
  std::string unparsed_content;  // not empty: the whole file, and `nodes` is empty
};

std::string format_tree_file(const TreeFile& tree);

// Follows the symbolic links of this user or root, also to a missing file. Another user's link must
// not choose where a file is created or removed.
std::string resolve_tree_path(const std::string& path);

// Whether `path` is a file of the tree with that first root. While a command waits, a `stop` and a
// `start` may replace the file.
bool holds_tree(const std::string& path, uint64_t first_root_incarnation);

// All of these throw UsageError.
TreeFile parse_tree_file(std::string_view content);
TreeFile read_tree_file(const std::string& path);
// Leaves the nodes to parse_nodes if they are as `start` has written them. They take most of a
// short command's time on a large tree, and are needed only if the first root does not answer.
TreeFile read_tree_file_without_nodes(const std::string& path);
const std::vector<NodeEntry>& parse_nodes(TreeFile& tree, const std::string& path);
// Checks that create_tree_file can succeed, with is_replaced once the file is removed.
void check_tree_file_path(const std::string& path, bool is_replaced = false);
// Checks that `pattern`, as in JobSpec.stdout_path, names neither the tree file nor its event log.
void check_separate_from_tree(std::string_view option_name, const std::string& pattern,
                              const std::string& tree_path);
// Replaces any file at `path` in one step.
void replace_tree_file(const std::string& path, const TreeFile& tree);
// The file appears complete, with mode 0600. It replaces nothing but an empty file.
// A termination signal is deferred from the creation until on_created has returned.
void create_tree_file(const std::string& path, const TreeFile& tree,
                      const std::function<void()>& on_created = {});

}  // namespace banyan::cli
