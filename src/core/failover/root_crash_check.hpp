// The fast path for a crash of the root, which a node takes when no link supplies its heartbeats.
//
// The node connects to the root. A refusal may come from a packet filter on that one path, so it
// asks a second node to connect too. The root has crashed if it refuses both, or if several second
// nodes in a row have exited as well and no heartbeat follows. That news spreads over all links.
#pragma once

#include "core/heartbeat/peer_links.hpp"

namespace banyan::failover {

class RootCrashCheck {
 public:
  RootCrashCheck(const membership::Context& context, membership::PeerLinks& links,
                 std::function<void()> on_crash)
      : context_(context), links_(links), on_crash_(std::move(on_crash)) {}

  bool has_crashed(Term term) const { return crashed_term_ == term; }
  void probe_root();
  // A heartbeat has arrived.
  void cancel_check();
  // These accept any frame and peer.
  void handle_frame(LinkId link, const Frame& frame);
  void handle_refusal(NodeIndex peer);

 private:
  std::optional<NodeIndex> choose_second_node() const;
  void declare_crash();

  const membership::Context& context_;
  membership::PeerLinks& links_;
  std::function<void()> on_crash_;
  std::optional<Term> crashed_term_;
  std::optional<Term> refused_term_;  // whose root has refused another node
  std::optional<NodeIndex> second_node_;
  IndexSet exited_nodes_;  // earlier second nodes
  Timer heartbeat_timeout_{context_.scheduler};
};

}  // namespace banyan::failover
