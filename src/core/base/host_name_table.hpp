// The host name of each node. A host that keeps returning costs one index per node, not one name.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/base/types.hpp"

namespace banyan {

class HostNameTable {
 public:
  using NameIndex = uint32_t;

  HostNameTable() = default;
  // `names` is indexed by node.
  explicit HostNameTable(std::span<const std::string> names) {
    name_indexes_.reserve(names.size());
    for (const std::string& name : names) {
      name_indexes_.push_back(name == names_.back() ? names_.size() - 1 : add_name(name));
    }
  }

  uint32_t get_node_count() const { return name_indexes_.size(); }
  // Empty if `node` has no name, or is not below the node count.
  const std::string& get_name(NodeIndex node) const {
    return names_[node < name_indexes_.size() ? name_indexes_[node] : 0];
  }
  // Of the nodes below node_count.
  std::vector<std::string> list_names(uint32_t node_count) const {
    std::vector<std::string> names;
    names.reserve(node_count);
    for (NodeIndex node = 0; node < node_count; ++node) names.push_back(get_name(node));
    return names;
  }

  void set_node_count(uint32_t node_count) { name_indexes_.resize(node_count); }
  NameIndex add_name(std::string name) {
    names_.push_back(std::move(name));
    return names_.size() - 1;
  }
  void assign_name(NodeIndex node, NameIndex name_index) { name_indexes_.at(node) = name_index; }

 private:
  std::vector<std::string> names_{std::string()};
  std::vector<NameIndex> name_indexes_;  // by node
};

}  // namespace banyan
