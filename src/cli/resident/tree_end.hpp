// A firewall's rejections look like the refusals of a tree that has ended.
#pragma once

#include "cli/resident/tree_file.hpp"

namespace banyan::cli {

// For a tree whose processes have all refused a connection: whether they are all on this host, or
// its queue store has recorded a stop or a claim.
bool is_tree_end_proven(const std::string& tree_path, const TreeFile& tree);

// For such a tree without that proof: claims its queue store, which stops a running tree, and
// returns once it has ended. Throws std::runtime_error if the store cannot be claimed.
void ensure_tree_end(const std::string& tree_path, const TreeFile& tree);

// After a claim: until the claimed tree has seen it, and its ranks have ended.
void wait_for_claimed_tree();

}  // namespace banyan::cli
