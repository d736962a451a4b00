// Failure detection, views and leases. Each daemon runs a NodeMembership and the root a
// RootMembership, from the launch's commit on. All calls and callbacks belong to the thread of
// `scheduler`. docs/fault-model.md derives the deadlines.
//
//   1. Once per round the root sends its state down the tree, as a Heartbeat. The answers merge on
//      their way up (Relay). Rounds are the only clock: none passes while no root runs.
//   2. The root sends it directly, and indirectly, to the nodes that it misses (Prober). If they
//      are many, responsive nodes do that for it (SectorMap).
//   3. A node that has answered none of the last rounds, or whose port refuses two machines, is
//      proposed dead. The next view declares it once that heartbeat is committed: at once, or in a
//      resident tree when half of the live nodes have answered it (RootMembership).
//   4. A committed heartbeat that shows a node's answer is that node's lease (LeaseTracker).
//   5. Heartbeats also carry the announcements of deaths, which so wait for no relay and no view.
//      Views route the control tree around silent nodes (BypassPolicy).
//   6. The nodes of a resident tree replace a silent root (core/failover/election.hpp).
//   7. Such a tree adds and promotes nodes as it declares deaths: by a proposal and its commit.
//
// Heartbeats are committed apart from the replicated log (control/log_replicator.hpp), although
// both use quorums: the log shares a thread and links with job data, which no lease may wait for.
#pragma once

#include <functional>

#include "core/heartbeat/heartbeat.hpp"
#include "core/membership/lease.hpp"
#include "core/topology/announcement_batch.hpp"
#include "core/topology/view.hpp"
#include "wire/membership_generated.h"
#include "wire/mesh_generated.h"

namespace banyan {

enum class FencingReason : uint8_t { kDeclaredDead, kLeaseExpired, kRootCrashed, kSuperseded };

constexpr const char* describe_fencing_reason(FencingReason reason) {
  constexpr std::array kDescriptions{"it was declared dead", "its lease expired",
                                     "the root has crashed", "the nodes follow another root"};
  return kDescriptions.at(static_cast<size_t>(reason));
}

// None runs inside a constructor, and none may destroy its caller.
struct MembershipCallbacks {
  // Epochs increase, and this node is never among the dead. Not called for install_view's views.
  std::function<void(const View&)> on_view = [](const View&) {};
  // Frames pass again after a silence, which may have left other links in TCP's backoff.
  std::function<void()> on_outage_ended = [] {};
  // The nodes that the root reaches only through another one have changed.
  std::function<void(const membership::RelayMap&)> on_relays = [](const membership::RelayMap&) {};
  // On a node, after the heartbeat's on_view: it has brought an AnnouncementBatch, possibly again.
  std::function<void(const Frame&)> on_announcements = [](const Frame&) {};
  // The last callback: the process must end its ranks and exit. On a root, only in a resident tree.
  std::function<void(FencingReason)> on_fenced_out = [](FencingReason) {};
  // On a node. Each lease is longer than the previous one.
  std::function<void(const membership::Lease&)> on_lease = [](const membership::Lease&) {};
  // On a node: how long after its lease's expiry_time it will end, as far as it knows.
  std::function<void(Duration)> on_exit_deferred = [](Duration) {};
  // On a node of a resident tree: it must start a root process, which gets the arguments.
  std::function<void(const NodeTable&, const wire::CandidacyT&)> start_root =
      [](const NodeTable&, const wire::CandidacyT&) {};
  // On the root, each round: whether RootMembership::record_confirmation could have an effect.
  std::function<void(bool has_suspects)> on_round = [](bool) {};
  // On the root: a node has called send_dial_request.
  std::function<void(const wire::MeshDialRequestT&)> on_dial_request =
      [](const wire::MeshDialRequestT&) {};
  // The total time for which the scheduler's thread has waited for a CPU.
  std::function<Duration()> get_cpu_wait_time = [] { return Duration(); };
};

// What the two roles have in common. Destruction is the orderly shutdown: it closes all links. Stop
// the root first, so that no exit leads to a probe or a view.
class Membership {
 public:
  virtual ~Membership() = default;

  // Adopts a view that arrived through the mesh. Ignores one that is not newer.
  virtual void install_view(const View& view) = 0;
  // On the root: every node has joined. Before this call, silence does not count against a node
  // that has never answered.
  // On a node: ranks are about to start, so the first lease is cut to the length of a normal one.
  virtual void end_startup() = 0;
  // On a node. Drops `request` unless the next heartbeat shows its node and destination responsive,
  // so that failures and outages cause no requests.
  virtual void send_dial_request(const wire::MeshDialRequestT& /*request*/) {}
  // On a node: it has reported a rank's failure. Its answers tell the root that the control tree
  // must work (BypassPolicy), since the report itself may wait at a silent node.
  virtual void record_rank_failure() {}
  // On the root: replaces what the heartbeats carry to each of batch.nodes until it has answered
  // one.
  virtual void set_announcements(const AnnouncementBatch& /*batch*/) {}
};

}  // namespace banyan
