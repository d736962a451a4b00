// Decides which of the nodes whose ports refuse connections have crashed.
//
// A packet filter refuses connections too. So a crash takes refusals on two network paths, and then
// a check in which evenly spread helpers probe the node. A process that the node answers or accepts
// is its witness: from then on only the timeout kills the node, until a witness is refused or dead.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/heartbeat/peer_links.hpp"
#include "core/heartbeat/sequence_table.hpp"

namespace banyan::membership {

class CrashChecker {
 public:
  // Each suspect costs the root one dial, and a helper one per round. The refusals of further nodes
  // wait for the next view.
  static constexpr size_t kMaxSuspectCount = 256;
  // Each batch of suspects costs a view. With more waiting nodes, the timeout declares all in one.
  static constexpr size_t kMaxWaitingCount = 2048;

  // Sends the probes of a check, and returns the helpers that have got one.
  using CheckStarter = std::function<std::set<NodeIndex>(const IndexSet& nodes)>;

  CrashChecker(const Context& context, const PeerLinks& links) : context_(context), links_(links) {}

  void start_round();
  // The context's view has new deaths. Returns the nodes that have become suspects.
  IndexSet remove_dead_nodes();
  // Returns whether `node` has become a suspect.
  bool record_refusal(NodeIndex node, NodeIndex reporter);
  // `witness` is a helper or kRootNode.
  void record_witness(NodeIndex node, NodeIndex witness);

  IndexSet get_suspects() const;
  bool is_suspect(NodeIndex node) const { return refusals_.contains(node); }
  std::set<NodeIndex> get_witnesses(NodeIndex node) const;
  // Returns the nodes whose check has ended without a witness, and starts one for the others that
  // may have crashed. While a check is pending it does neither, so that crashes form batches.
  IndexSet confirm_crashes(const CheckStarter& start_check);
  // Whether some check still waits for a helper.
  bool has_pending_check() const;

 private:
  using RoundsByReporter = std::map<NodeIndex, Round>;
  struct Check {
    Round start_round = 0;
    std::set<NodeIndex> pending_helpers;
    std::set<NodeIndex> witnesses;
  };

  IndexSet find_twice_refusing_nodes() const;
  bool is_pending(const Check& check) const;

  const Context& context_;
  const PeerLinks& links_;
  Round round_ = 0;
  std::map<NodeIndex, RoundsByReporter> refusals_;  // of the suspects
  std::map<NodeIndex, RoundsByReporter> waiting_refusals_;
  std::map<NodeIndex, Check> checks_;  // of suspects, and of nodes with a witness
};

}  // namespace banyan::membership
