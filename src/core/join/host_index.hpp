// Finds the nodes of a host name, as is_same_host would, without comparing it with every node.
#pragma once

#include <span>
#include <unordered_map>

#include "core/base/index_set.hpp"
#include "core/launch/host_name.hpp"

namespace banyan {

class HostIndex {
 public:
  // `hosts` is indexed by node.
  explicit HostIndex(std::span<const std::string> hosts) {
    for (uint32_t node = 0; node < hosts.size(); ++node) {
      const std::string name = get_host_name(hosts[node]);
      nodes_by_name_[name].insert(node);
      if (is_loopback_host(name)) nodes_by_name_[std::string(kAnyLoopbackHost)].insert(node);
      if (const auto short_name = get_short_host_name(name); short_name != name) {
        nodes_by_short_name_[std::string(short_name)].insert(node);
      }
    }
  }

  IndexSet find_nodes(std::span<const std::string> entries) const {
    std::vector<IndexRange> ranges;
    const auto add_nodes = [&](const NodeMap& nodes, const std::string& name) {
      if (const auto entry = nodes.find(name); entry != nodes.end()) {
        std::ranges::copy(entry->second.get_ranges(), std::back_inserter(ranges));
      }
    };
    for (const std::string& entry : entries) {
      const std::string name = get_host_name(entry);
      add_nodes(nodes_by_name_, name);
      add_nodes(nodes_by_name_, std::string(get_short_host_name(name)));
      add_nodes(nodes_by_short_name_, name);
    }
    return IndexSet::from_ranges(std::move(ranges));
  }

 private:
  using NodeMap = std::unordered_map<std::string, IndexSet>;

  NodeMap nodes_by_name_;
  NodeMap nodes_by_short_name_;  // of the names that have a domain
};

}  // namespace banyan
