// A firewall's rejections look like the refusals of a tree that has ended.
#pragma once

#include "cli/resident/tree_file.hpp"

namespace banyan::cli {

// For a tree whose processes have all refused a connection, without a confirmed stop: returns once
// it has certainly ended. That may take a claim of its queue store, which stops a running tree.
// Throws std::runtime_error if there is no such evidence.
void ensure_tree_end(const std::string& tree_path, const TreeFile& tree);

// After a claim: until the claimed tree has seen it, and its ranks have ended.
void wait_for_claimed_tree();

}  // namespace banyan::cli
