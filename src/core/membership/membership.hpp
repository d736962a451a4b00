// Failure detection, views and leases. One Membership runs in each daemon and in the root, from
// the launch's commit on. All calls and callbacks belong to the thread of `scheduler`.
//
// Every process watches its children in the control tree (Watcher). Once per kHeartbeatInterval the
// root starts a round: a heartbeat with the lease and the view, which each node forwards at once.
// A node answers with the descendants that it reaches, and reports changes at once (Responder).
// For a node that is missing from the reports, the root appoints probers (Coordinator). A prober is
// one more watcher: it either supplies the node and its subtree with heartbeats, or reports the
// failures on which the root's verdict rests. Nodes never search for a watcher, so a paused root
// causes no traffic.
//
// In a resident tree heartbeats also carry ballots, and reports the votes (ballot.hpp). A node
// whose root is overdue may start a candidate (Succession), which runs this same protocol, but
// issues no new lease and no view until it is elected (Proposer).
#pragma once

#include <functional>
#include <memory>

#include "core/base/scheduler.hpp"
#include "core/base/transport.hpp"
#include "core/membership/takeover_guard.hpp"
#include "core/topology/node_table.hpp"
#include "core/topology/view.hpp"
#include "wire/membership_generated.h"

namespace banyan {

namespace membership {
class NodeRole;
class RootRole;
}  // namespace membership

enum class FencingReason : uint8_t { kDeclaredDead, kLeaseExpired, kRootGone, kSuperseded };

// For example "its lease expired".
const char* describe_fencing_reason(FencingReason reason);

// Each is optional. None runs inside the constructor, and none may destroy the Membership.
struct MembershipCallbacks {
  // Epochs increase, and this node is never among the dead. Not called for install_view's views.
  std::function<void(const View&)> on_view;
  // Deadlines increase, except that the first one replaces `first_lease` and may be earlier.
  // Never called on the root.
  std::function<void(TimePoint deadline)> on_lease_extended;
  // The last callback: the process must end its ranks and exit. On a root, only in a resident tree.
  std::function<void(FencingReason)> on_fenced_out;
  // The root will not declare this node dead for its silence before that time.
  std::function<void(TimePoint earliest_verdict_time)> on_verdict_deferred;
  // In a resident tree: this node must start a root process, whose Membership gets the argument.
  std::function<void(const wire::CandidacyT&)> start_root;
};

class Membership {
 public:
  // Starts the protocol and sets the handler of `transport`. `self` is a node or kRootNode.
  // `first_lease` is the timeout for this node's first contact with the root, through any path.
  // With a `candidacy`, the root of `table` is this process (NodeTable::replace_root).
  Membership(Scheduler& scheduler, Transport& transport, std::shared_ptr<const NodeTable> table,
             NodeIndex self, uint64_t seed, Duration first_lease, MembershipCallbacks callbacks,
             const std::optional<wire::CandidacyT>& candidacy = std::nullopt);
  ~Membership();

  // Adopts and forwards a view that arrived through the mesh. Ignores one that is not newer.
  void install_view(const View& view);
  // On the root: every node has constructed its Membership. Before this call, silence does not
  // count against a node that has never been heard from.
  // On a node: ranks are about to start, so `first_lease` is cut to the length of a normal lease.
  void end_startup();
  // For the root of a resident tree. The initial policy is kAnyOutage.
  void set_takeover_policy(TakeoverPolicy policy);
  // Root only: the live nodes that no watcher reaches, if they are being probed or their parent is
  // reached.
  IndexSet get_suspects() const;
  // Only those that are being probed, which omits nodes whose first answer is not yet due.
  IndexSet get_silent_nodes() const;
  // Orderly shutdown. No callback runs afterwards. Stop the root first: then no exit leads to a
  // probe or a view. A daemon that outlives its parent and the root without this call gets
  // kRootGone.
  void stop();

 private:
  Transport& transport_;
  // Exactly one is set.
  std::unique_ptr<membership::RootRole> root_;
  std::unique_ptr<membership::NodeRole> node_;
};

}  // namespace banyan
