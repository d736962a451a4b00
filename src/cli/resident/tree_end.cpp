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

// Returns false if the store is not the tree's, or cannot be written.
bool end_tree_through_store(const std::string& tree_path, const TreeFile& tree) {
  try {
    const QueueDirectory directory(tree_path);
    const QueueOwner last_owner = directory.find_owner();
    const auto is_tree = [&](const QueueOwner& owner) {
      return parse_tree_file(directory.read_tree_file(owner)).root.incarnation ==
             tree.root.incarnation;
    };
    for (QueueOwner owner = last_owner; owner.generation != 0; --owner.generation) {
      if (!is_tree(owner)) continue;
      if (owner.generation != last_owner.generation || directory.is_stopped(owner)) return true;
      directory.claim_queue(owner);
      wait_for_claimed_tree();
      return true;
    }
    return false;
  } catch (const std::runtime_error&) {
    return false;
  }
}

}  // namespace

void ensure_tree_end(const std::string& tree_path, const TreeFile& tree) {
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
  if (std::ranges::all_of(entries, is_on_this_host)) return;
  // The tree does not see a copy of its store. Its own hosts must admit each other.
  if (end_tree_through_store(tree.original_path, tree) ||
      std::ranges::any_of(entries, is_on_this_host)) {
    return;
  }
  throw std::runtime_error(
      fmt::format("every process of the tree of {} refuses this host's connections, which a "
                  "firewall may have caused; run the command on a host of the tree, or remove the "
                  "file if the tree has ended",
                  tree_path));
}

void wait_for_claimed_tree() {
  print_diagnostic("banyan: waiting for the leases of the previous tree's ranks to expire\n");
  std::this_thread::sleep_for(membership::kLeaseDuration + kKillDuration);
}

}  // namespace banyan::cli
