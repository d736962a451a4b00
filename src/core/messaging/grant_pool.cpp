#include "core/messaging/grant_pool.hpp"

namespace banyan::messaging {

void GrantPool::add_demand(NodeIndex node, uint32_t cost) {
  demands_[node] += cost;
  send_grants();
}

void GrantPool::settle_grant(NodeIndex node, uint32_t cost) {
  unsettled_grants_[node] -= cost;
  if (unsettled_grants_[node] == 0) unsettled_grants_.erase(node);
}

void GrantPool::release_credit(uint32_t cost) {
  charged_cost_ -= cost;
  send_grants();
}

void GrantPool::remove_nodes(const IndexSet& dead_nodes) {
  const auto is_dead = [&](const auto& entry) { return dead_nodes.contains(entry.first); };
  for (const auto& entry : unsettled_grants_) {
    if (is_dead(entry)) charged_cost_ -= entry.second;
  }
  std::erase_if(unsettled_grants_, is_dead);
  std::erase_if(demands_, is_dead);
  send_grants();
}

IndexSet GrantPool::get_waiting_nodes() const {
  IndexSet nodes;
  for (const auto& [node, cost] : demands_) nodes.insert(node);
  return nodes;
}

void GrantPool::send_grants() {
  if (charged_cost_ > window_ / 4 * 3) return;  // so that several grants share a packet
  const uint64_t max_grant = get_fragment_cost(context_.fragment_size);
  while (!demands_.empty()) {
    auto demand = demands_.lower_bound(next_node_);
    if (demand == demands_.end()) demand = demands_.begin();
    const NodeIndex node = demand->first;
    const auto cost = static_cast<uint32_t>(std::min(demand->second, max_grant));
    if (charged_cost_ + cost > window_) return;
    demand->second -= cost;
    if (demand->second == 0) demands_.erase(demand);
    charged_cost_ += cost;
    unsettled_grants_[node] += cost;
    next_node_ = node + 1;
    context_.send_control(node, RecordKind::Grant, kUnusedRank, rank_, cost);
  }
}

}  // namespace banyan::messaging
