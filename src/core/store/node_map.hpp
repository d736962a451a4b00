#pragma once

#include <array>
#include <memory>
#include <vector>

#include "core/base/types.hpp"

namespace banyan {

// A sparse array by node, without the allocation per entry of a hash table. Entries are created in
// groups, so a default-constructed Value must mean the same as an absent one. They never move.
template <typename Value>
class NodeMap {
 public:
  // `node` is below the node count.
  Value& operator[](NodeIndex node) {
    if (node / kGroupSize >= groups_.size()) groups_.resize(node / kGroupSize + 1);
    std::unique_ptr<Group>& group = groups_[node / kGroupSize];
    if (!group) group = std::make_unique<Group>();
    return (*group)[node % kGroupSize];
  }

  const Value* find_value(NodeIndex node) const {
    if (node / kGroupSize >= groups_.size() || !groups_[node / kGroupSize]) return nullptr;
    return &(*groups_[node / kGroupSize])[node % kGroupSize];
  }

  // Calls visit(NodeIndex, Value&) in ascending order.
  template <typename Visit>
  void visit_entries(Visit visit) {
    for (NodeIndex index = 0; index < groups_.size(); ++index) {
      if (!groups_[index]) continue;
      NodeIndex node = index * kGroupSize;
      for (Value& value : *groups_[index]) visit(node++, value);
    }
  }

 private:
  static constexpr NodeIndex kGroupSize = 16;
  using Group = std::array<Value, kGroupSize>;

  std::vector<std::unique_ptr<Group>> groups_;
};

}  // namespace banyan
