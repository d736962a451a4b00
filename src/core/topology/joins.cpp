#include "core/topology/joins.hpp"

namespace banyan {

Joins Joins::from_wire(const wire::JoinsT* message) {
  if (message == nullptr) return {};
  Joins joins{.promoted_count = std::min(message->promoted_count, kNodeIndexLimit)};
  for (const auto& node : message->joining_nodes) {
    joins.joining_nodes.push_back({*node->endpoint, node->incarnation, node->machine_index});
  }
  joins.omitted_nodes = IndexSet::from_wire(message->omitted_nodes);
  return joins;
}

std::unique_ptr<wire::JoinsT> Joins::to_wire() const {
  if (*this == Joins{}) return nullptr;
  auto message = std::make_unique<wire::JoinsT>();
  message->promoted_count = promoted_count;
  message->omitted_nodes = omitted_nodes.to_wire();
  for (const NodeEntry& entry : joining_nodes) {
    auto& node = message->joining_nodes.emplace_back(std::make_unique<wire::JoiningNodeT>());
    node->endpoint = std::make_unique<Endpoint>(entry.endpoint);
    node->incarnation = entry.incarnation;
    node->machine_index = entry.machine_index;
  }
  return message;
}

bool Joins::can_extend_table(const NodeTable& table) const {
  return get_node_count(table) <= table.get_node_count() ||
         (table.is_resident() && get_voter_end(table) == table.get_node_count() &&
          get_node_count(table) <= kNodeIndexLimit);
}

NodeTable Joins::extend_table(const NodeTable& table) const {
  if (get_node_count(table) <= table.get_node_count()) return table;
  return table.append_nodes(joining_nodes, omitted_nodes);
}

}  // namespace banyan
