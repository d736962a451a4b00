#include "core/failover/inbound_check.hpp"

#include "core/topology/ring_stride.hpp"

namespace banyan::failover {

void InboundCheck::start_check() {
  end_check();  // state_ continues the previous root's
  remote_nodes_ = context_.get_live_nodes() -
                  context_.get_machine_nodes(get_host_node(context_.view.get_term()));
}

void InboundCheck::end_check() {
  remote_nodes_ = state_.ping_requests = {};
  state_.unreached_round_count = 0;
}

void InboundCheck::record_ping(NodeIndex node) {
  if (remote_nodes_.contains(node)) end_check();
}

void InboundCheck::run_round() {
  if (remote_nodes_.empty()) return;
  remote_nodes_ = remote_nodes_ - context_.view.dead_nodes;
  // A majority on the root's own machine suffices for its recovery.
  if (2 * remote_nodes_.size() < context_.get_live_nodes().size()) {
    end_check();
    return;
  }
  const membership::Sequence cutoff = state_.get_cutoff(membership::kSuspicionTimeout);
  const auto nodes = (remote_nodes_ & state_.answers.find_nodes_since(cutoff)).to_vector();
  if (nodes.empty() || state_.committed_sequence < cutoff) return;
  const auto node_count = static_cast<uint32_t>(nodes.size());
  state_.ping_requests.insert(
      nodes[++state_.unreached_round_count * get_ring_stride(node_count) % node_count]);
}

}  // namespace banyan::failover
