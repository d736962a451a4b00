// Chooses the nodes to which the root sends each heartbeat, so that it reaches every live node.
//
// A node is covered while the answers of an ancestor speak for it. The root sends to its children
// and to the uncovered nodes: first to the topmost ones and their children, whose answers usually
// cover the rest, and one round later to all. What does not answer the root itself also gets an
// indirect probe, in case only that path is bad.
//
// On an overloaded machine most nodes are briefly uncovered, so the root's own probes have a
// budget. Once the nodes beyond it are stale, other nodes probe them all.
#pragma once

#include <map>
#include <set>

#include "core/heartbeat/heartbeat.hpp"
#include "core/heartbeat/peer_links.hpp"

namespace banyan::membership {

class Prober {
 public:
  struct RoundOptions {
    // Their answers are so old that they count as uncovered.
    IndexSet stale_nodes;
    // They may not have joined yet, and are probed only from the top.
    IndexSet starting_nodes;
    // Probes all uncovered nodes at once.
    bool is_urgent = false;
    // For an election, whose steps must not each wait for the probes of a further failure.
    bool keeps_targets = false;
  };

  Prober(const Context& context, PeerLinks& links);

  void start_round(const Frame& heartbeat, const RoundOptions& options);
  // To the targets of the current round.
  void send_heartbeat(const Frame& heartbeat);
  // The context's view has new deaths.
  void update_tree();
  // The following answers have sequences of another ballot.
  void reset_answers() { covering_answers_ = {}; }

  // `peer` has delivered the answer of `node`.
  void record_answer(NodeIndex peer, NodeIndex node, const SequenceTable& answers);
  void record_refusal(NodeIndex node, NodeIndex reporter);
  // Starts a CrashCheck for each node that may have crashed. Returns the nodes whose check has
  // ended without an answer.
  IndexSet confirm_crashes();
  // Whether some CrashCheck still waits for a helper.
  bool has_pending_crash_check() const;

 private:
  // Further helpers probe a refusing node, in case its packet filter admits one of them.
  struct CrashCheck {
    Round start_round = 0;
    std::set<NodeIndex> pending_helpers;
    // The helpers, or kRootNode, that the node has answered since start_round.
    std::set<NodeIndex> answered_peers;
  };

  // A packet filter can refuse connections too, so a crash takes refusals on two network paths.
  IndexSet find_crash_suspects() const;
  bool is_pending(const CrashCheck& check) const;
  void start_crash_checks(const IndexSet& nodes);
  // The live nodes that `rounds` has for this round or the `round_count` before it.
  IndexSet find_recent_nodes(const SequenceTable& rounds, Round round_count = 1) const;
  IndexSet find_reached_nodes(Round round_count = 1) const;
  IndexSet get_refusing_nodes() const;
  IndexSet take_turn(const IndexSet& nodes, NodeIndex& cursor) const;
  std::vector<NodeIndex> find_helpers(bool includes_local_nodes) const;
  void send_indirect_probe(NodeIndex helper, const IndexSet& nodes);
  void probe_indirectly(const IndexSet& nodes);
  void search_paths(const IndexSet& nodes);
  void delegate_probes(const IndexSet& nodes);
  void probe_refusing_nodes();

  const Context& context_;
  PeerLinks& links_;
  Tree tree_;
  std::vector<NodeIndex> children_;
  Frame heartbeat_;
  IndexSet targets_;
  IndexSet answering_targets_;
  IndexSet indirect_targets_;
  NodeIndex top_cursor_ = 0;
  NodeIndex deep_cursor_ = 0;
  SequenceTable covering_answers_;
  // The last value of round_ at which each node was covered, answered by itself, and did so
  // on the root's own link. They record arrivals, so that a long path that keeps up needs no probe.
  Round round_ = 0;
  SequenceTable covered_rounds_;
  SequenceTable own_rounds_;
  SequenceTable direct_rounds_;
  std::map<NodeIndex, std::map<NodeIndex, Round>> refusals_;  // by node and reporter
  std::map<NodeIndex, NodeIndex> relaying_helpers_;           // by indirect target
  std::map<NodeIndex, CrashCheck> crash_checks_;              // by node in refusals_
  IndexSet newly_refusing_nodes_;
  Timer refusal_timer_;
};

}  // namespace banyan::membership
