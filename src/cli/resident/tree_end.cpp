#include "cli/resident/tree_end.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "cli/resident/live_nodes_file.hpp"
#include "cli/text/diagnostic.hpp"
#include "core/heartbeat/timing.hpp"
#include "net/address.hpp"
#include "queue_store/queue_directory.hpp"

namespace banyan::cli {
namespace {

constexpr std::chrono::milliseconds kKillDuration{500};

struct TreeStore {
  QueueDirectory directory;
  QueueOwner owner;
};

// Returns nullopt if the store at `path` is not the tree's or cannot be read, and for a copy, which
// the tree does not see. A stop is recorded only after the tree's end, so that of a copy counts.
std::optional<TreeStore> open_tree_store(const std::string& path, const TreeFile& tree) try {
  const QueueDirectory directory(path);
  for (QueueOwner owner = directory.find_owner(); owner.generation != 0; --owner.generation) {
    if (parse_tree_file(directory.read_tree_file(owner)).root.incarnation !=
        tree.root.incarnation) {
      continue;
    }
    if (directory.is_stopped(owner) ||
        directory.is_original(owner).value_or(path == tree.original_path)) {
      return TreeStore{directory, owner};
    }
    break;
  }
  return std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

// The directory may have been renamed, or be mounted elsewhere on this host.
std::optional<TreeStore> find_tree_store(const std::string& tree_path, const TreeFile& tree) {
  auto store = open_tree_store(tree.original_path, tree);
  return store ? store : open_tree_store(resolve_tree_path(tree_path), tree);
}

bool has_only_local_processes(const std::string& tree_path, const TreeFile& tree) {
  const std::vector<net::InterfaceAddress> interfaces = net::list_interface_addresses();
  const auto is_on_this_host = [&](const NodeEntry& entry) {
    return std::ranges::any_of(net::get_addresses(entry.endpoint), [&](const auto& address) {
      return address.is_loopback() ||
             std::ranges::count(interfaces, address, &net::InterfaceAddress::address) != 0;
    });
  };
  std::vector<NodeEntry> entries = load_live_nodes(tree_path, tree);
  std::erase_if(entries, [](const NodeEntry& entry) { return entry.endpoint.addresses.empty(); });
  entries.push_back(tree.root);
  return std::ranges::all_of(entries, is_on_this_host);
}

}  // namespace

bool is_tree_end_proven(const std::string& tree_path, const TreeFile& tree) try {
  if (has_only_local_processes(tree_path, tree)) return true;
  const std::optional<TreeStore> store = find_tree_store(tree_path, tree);
  return store && (store->directory.is_superseded(store->owner) ||
                   store->directory.is_stopped(store->owner));
} catch (const std::runtime_error&) {
  return false;
}

void ensure_tree_end(const std::string& tree_path, const TreeFile& tree) try {
  const std::optional<TreeStore> store = find_tree_store(tree_path, tree);
  if (!store) throw std::runtime_error("this host has no access to it, or only to a copy");
  store->directory.claim_queue(store->owner);
  wait_for_claimed_tree();
} catch (const std::runtime_error& error) {
  throw std::runtime_error(fmt::format(
      "every process of the tree of {} refuses this host's connections, which a firewall may have "
      "caused, and its queue store cannot be claimed: {}. Run the command on a host that can write "
      "the store, or remove the file if the tree has ended",
      tree_path, error.what()));
}

void wait_for_claimed_tree() {
  print_diagnostic("banyan: waiting for the leases of the previous tree's ranks to expire\n");
  std::this_thread::sleep_for(membership::kLeaseDuration + kKillDuration);
}

}  // namespace banyan::cli
