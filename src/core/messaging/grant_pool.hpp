// The credit of one receiving rank, granted round-robin to the nodes that demand it. Its state is
// one counter for each waiting node, however many ranks send from there.
#pragma once

#include <map>

#include "core/messaging/job_context.hpp"

namespace banyan::messaging {

class GrantPool {
 public:
  // `window` is at least the cost of a full fragment.
  GrantPool(const JobContext& context, Rank rank, uint32_t window)
      : context_(context), rank_(rank), window_(window) {}

  void add_demand(NodeIndex node, uint32_t cost);
  // `node` has used or refunded `cost` of its grants. It stays charged until release_credit.
  void settle_grant(NodeIndex node, uint32_t cost);
  void release_credit(uint32_t cost);
  // The next grant goes to the first waiting node from `node` on.
  void set_next_node(NodeIndex node) { next_node_ = node; }
  void remove_nodes(const IndexSet& dead_nodes);
  IndexSet get_waiting_nodes() const;

 private:
  void send_grants();

  const JobContext& context_;
  Rank rank_;
  uint32_t window_;
  uint32_t charged_cost_ = 0;
  NodeIndex next_node_ = 0;
  std::map<NodeIndex, uint64_t> demands_;
  std::map<NodeIndex, uint32_t> unsettled_grants_;
};

}  // namespace banyan::messaging
