#include "core/membership/root_inquiry.hpp"

#include "wire/membership_generated.h"

namespace banyan::membership {

void RootInquiry::start(Duration delay) {
  timer_.start(delay, [this] { dialer_.dial_peer(kRootNode); });
}

void RootInquiry::cancel() {
  timer_.cancel();
  dialer_.remove_peer(kRootNode);
  if (const auto witness = std::exchange(witness_, {})) dialer_.remove_peer(*witness);
  request_links_.clear();
}

void RootInquiry::handle_witness_request(LinkId link) {
  request_links_.insert(link);
  dialer_.dial_peer(kRootNode);
}

void RootInquiry::answer_witness_requests(const Frame& frame) {
  for (const LinkId link : request_links_) context_.transport.send_frame(link, frame);
}

void RootInquiry::handle_connected(LinkId link) {
  const auto peer = dialer_.find_peer(link);
  if (!peer) return;
  dialer_.handle_connected(link);
  context_.transport.send_frame(
      link, peer == kRootNode
                ? make_frame(wire::MembershipInquiryT{.node = context_.self})
                : make_frame(wire::MembershipWitnessRequestT{.term = context_.view.get_term()}));
}

bool RootInquiry::handle_closed(LinkId link, CloseReason reason) {
  request_links_.erase(link);
  const auto peer = dialer_.find_peer(link);
  if (!peer) return false;
  dialer_.handle_closed(link, reason);
  if (reason != CloseReason::kRefused) return false;
  if (peer != kRootNode || !request_links_.empty()) return true;
  if (witness_) return false;
  witness_ = choose_witness();
  if (witness_) dialer_.dial_peer(*witness_);
  return !witness_;
}

// Prefers a node that shares a machine with neither this node nor the root.
std::optional<NodeIndex> RootInquiry::choose_witness() const {
  const NodeTable& table = *context_.table;
  const uint32_t own_machine = table.get_machine_index(context_.self);
  const uint32_t root_machine = table.get_machine_index(kRootNode);
  std::optional<NodeIndex> next_live_node;
  for (uint32_t offset = 1; offset < table.get_node_count(); ++offset) {
    const NodeIndex node = (context_.self + offset) % table.get_node_count();
    if (context_.view.dead_nodes.contains(node)) continue;
    const uint32_t machine = table.get_machine_index(node);
    if (machine != own_machine && machine != root_machine) return node;
    if (!next_live_node) next_live_node = node;
  }
  return next_live_node;
}

}  // namespace banyan::membership
