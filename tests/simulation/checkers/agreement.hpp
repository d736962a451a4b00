#pragma once

#include <map>

#include "core/topology/view.hpp"

namespace banyan::simulation {

// A decision that every node must see alike. A new root may decide anew only what no survivor has
// seen, so a value yields once that root has declared all its witnesses dead.
template <typename Value>
class Agreement {
 public:
  // Returns a value that conflicts with `value`, or nullptr. `newest_view` is of the whole tree.
  const Value* add_witness(NodeIndex node, const Value& value, const View& newest_view) {
    const auto is_lost = [&](const IndexSet& nodes) {
      return newest_view.get_term() != 0 && newest_view.dead_nodes.contains(nodes);
    };
    witnesses_[value].insert(node);
    for (const auto& [other_value, nodes] : witnesses_) {
      if (other_value != value && !is_lost(nodes) && !is_lost(witnesses_[value])) {
        return &other_value;
      }
    }
    return nullptr;
  }

  bool contains(const Value& value) const { return witnesses_.contains(value); }

 private:
  std::map<Value, IndexSet> witnesses_;
};

}  // namespace banyan::simulation
