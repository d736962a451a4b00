// How `banyan start` makes a new tree the owner of the queue store beside its tree file.
#pragma once

#include "cli/resident/commands.hpp"
#include "cli/resident/tree_file.hpp"
#include "wire/tree_spec_generated.h"

namespace banyan::cli {

class QueueTakeover {
 public:
  // Adds the queue to `spec`; without `resumed`, a new one. Throws UsageError if the store's path
  // is taken by something else.
  QueueTakeover(std::string tree_path, std::optional<ResumedQueue> resumed, wire::TreeSpecT& spec);

  // Creates the tree file, as create_tree_file does, records the tree in the store, and starts
  // the store's writer on this host.
  void publish_tree(const TreeFile& tree, const std::function<void()>& on_created = {}) const;

 private:
  void replace_store(const TreeFile& tree) const;

  std::string tree_path_;
  QueueDirectory directory_;
  QueueOwner owner_;
  wire::SpawnMethod spawn_method_;
  std::optional<uint64_t> stale_incarnation_;
};

}  // namespace banyan::cli
