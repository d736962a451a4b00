// A node's part in the search for a relay to the nodes that the root cannot reach.
//
// Heartbeats list those nodes. Every other node dials them once in at most kMaxTurnCount rounds,
// and reports each that answers. So the root's work does not grow with the tree, and a node pays
// one dial. The dials of a turn are paced, and a heartbeat without the node cancels the rest, so
// that a node that returns from an outage meets few handshakes.
#pragma once

#include "core/heartbeat/heartbeat.hpp"
#include "core/heartbeat/peer_links.hpp"

namespace banyan::membership {

class PathSearch {
 public:
  // The most unreached nodes in a heartbeat, and reports for one of them in a round.
  static constexpr uint32_t kMaxTargetCount = 16;

  PathSearch(const Context& context, PeerLinks& links) : context_(context), links_(links) {}

  // For each new heartbeat. `interval` is the time since the previous one of its ballot.
  void handle_heartbeat(const Heartbeat& heartbeat, Duration interval);
  // Returns false if `report` is one too many to be sent towards the root.
  bool admit_report(const wire::MembershipPath& report);
  bool has_dialed(NodeIndex node) const { return dialed_nodes_.contains(node); }

 private:
  const Context& context_;
  PeerLinks& links_;
  Round round_ = 0;
  IndexSet targets_;
  IndexSet dialed_nodes_;  // while they are targets
  std::map<NodeIndex, uint32_t> report_counts_;
  Timer dial_timer_{context_.scheduler};
};

}  // namespace banyan::membership
