// The credit with which a node sends fragments without asking for a grant. It belongs to a pair of
// nodes and is shared by their jobs. When a slow receiver holds it, other traffic uses grants.
#pragma once

#include <unordered_map>

#include "core/messaging/budgets.hpp"
#include "core/messaging/node_streams.hpp"

namespace banyan::messaging {

class EagerCredit {
 public:
  EagerCredit(const Mesh& mesh, NodeStreams& streams) : mesh_(mesh), streams_(streams) {}

  // At the source. Returns false if `cost` exceeds the remaining credit.
  bool acquire_credit(NodeIndex destination, uint32_t cost) {
    uint32_t& used_cost = used_costs_[destination];
    if (used_cost + cost > get_allowance(destination)) return false;
    used_cost += cost;
    return true;
  }

  // At the source, for an EagerRelease record.
  void restore_credit(NodeIndex destination, uint32_t cost) { used_costs_[destination] -= cost; }

  // At the destination, when an eager fragment was pushed to its rank or dropped. has_backlog is
  // true if further fragments wait for that rank.
  void release_credit(NodeIndex origin, uint32_t cost, bool has_backlog = false) {
    ReleasedCredit& credit = released_credits_[origin];
    credit.unreported_cost += cost;
    const uint32_t allowance = get_allowance(origin);
    if (credit.unreported_cost < std::min(allowance / 4, kMaxUnreportedCost)) return;
    credit.deferred_cost += credit.unreported_cost;
    const MessageRecord record =
        make_record(RecordKind::EagerRelease, 0, kUnusedRank, kUnusedRank,
                    std::exchange(credit.unreported_cost, 0), has_backlog ? 1 : 0);
    if (credit.deferred_cost < allowance / 4) {
      streams_.defer_record(origin, record);
    } else {
      credit.deferred_cost = 0;
      streams_.send_record(origin, record);
    }
  }

 private:
  static constexpr uint32_t kMaxUnreportedCost = 16 * kKibibyte;

  struct ReleasedCredit {
    uint32_t unreported_cost = 0;
    uint32_t deferred_cost = 0;  // since the last record that was sent at once
  };

  uint32_t get_allowance(NodeIndex peer) const {
    // Both ends must agree on it, whichever nodes have joined since.
    const uint32_t node_count =
        std::max({mesh_.get_node_table().get_launch_node_count(), mesh_.get_self() + 1, peer + 1});
    return get_eager_allowance(node_count, streams_.has_bulk_relays(), mesh_.get_self(), peer);
  }

  const Mesh& mesh_;
  NodeStreams& streams_;
  std::unordered_map<NodeIndex, uint32_t> used_costs_;
  std::unordered_map<NodeIndex, ReleasedCredit> released_credits_;
};

}  // namespace banyan::messaging
