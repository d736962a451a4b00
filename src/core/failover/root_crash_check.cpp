#include "core/failover/root_crash_check.hpp"

#include "core/heartbeat/timing.hpp"
#include "wire/membership_generated.h"

namespace banyan::failover {
namespace {

// After a crash of the root, the other daemons exit too.
constexpr uint32_t kMaxExitedNodeCount = 8;

}  // namespace

void RootCrashCheck::probe_root() {
  if (has_crashed(context_.view.get_term())) return;
  links_.send_frame(kRootNode, make_frame(wire::MembershipPingT{.node = context_.self}));
}

void RootCrashCheck::cancel_check() {
  refused_term_.reset();
  second_node_.reset();
  exited_nodes_ = {};
  heartbeat_timeout_.cancel();
  links_.close_peer(kRootNode);
}

void RootCrashCheck::handle_frame(LinkId link, const Frame& frame) {
  const Term term = context_.view.get_term();
  if (const auto* crash = get_header<wire::MembershipRootCrash>(frame)) {
    if (crash->term() == term) declare_crash();
  } else if (const auto* refusal = get_header<wire::MembershipRootRefusal>(frame)) {
    if (refusal->term() != term) return;
    refused_term_ = term;
    if (has_crashed(term)) {
      context_.transport.send_frame(link, make_frame(wire::MembershipRootCrashT{.term = term}));
    }
    // With a second node, the root has refused this one already.
    second_node_ ? declare_crash() : probe_root();
  }
}

void RootCrashCheck::handle_refusal(NodeIndex peer) {
  const Term term = context_.view.get_term();
  if (peer != kRootNode && peer != second_node_) return;
  if (peer != kRootNode) exited_nodes_.insert(peer);
  const bool needs_second_node =
      refused_term_ != term && exited_nodes_.size() < kMaxExitedNodeCount;
  if (needs_second_node) second_node_ = choose_second_node();
  if (needs_second_node && second_node_) {
    links_.send_frame(*second_node_, make_frame(wire::MembershipRootRefusalT{.term = term}));
  } else if (refused_term_ != term && !exited_nodes_.empty()) {
    // No other node has confirmed it, and this node's own firewall may be rejecting every connect.
    heartbeat_timeout_.start_unless_pending(membership::kSuspicionTimeout, [this, term] {
      if (term == context_.view.get_term()) declare_crash();
    });
  } else {
    declare_crash();
  }
}

// Prefers a node that shares a machine with neither this node nor the root. Each call continues
// after the previous choice, which may be silent.
std::optional<NodeIndex> RootCrashCheck::choose_second_node() const {
  const NodeTable& table = *context_.table;
  const uint32_t own_machine = table.get_machine_index(context_.self);
  const uint32_t root_machine = table.get_machine_index(kRootNode);
  std::optional<NodeIndex> next_live_node;
  for (uint32_t offset = 1; offset <= table.get_node_count(); ++offset) {
    const NodeIndex node = (second_node_.value_or(context_.self) + offset) % table.get_node_count();
    if (node == context_.self || context_.view.dead_nodes.contains(node) ||
        exited_nodes_.contains(node)) {
      continue;
    }
    const uint32_t machine = table.get_machine_index(node);
    if (machine != own_machine && machine != root_machine) return node;
    if (!next_live_node) next_live_node = node;
  }
  return next_live_node;
}

void RootCrashCheck::declare_crash() {
  const Term term = context_.view.get_term();
  if (std::exchange(crashed_term_, term) == term) return;
  links_.broadcast_frame(make_frame(wire::MembershipRootCrashT{.term = term}));
  on_crash_();
}

}  // namespace banyan::failover
