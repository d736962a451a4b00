// Chooses the nodes to which the root sends each heartbeat, so that it reaches every live node.
//
// A node is covered while the answers of an ancestor speak for it. The root sends to its children
// and to the uncovered nodes: first to the topmost ones and their children, whose answers usually
// cover the rest, and one round later to all. What does not answer the root itself also gets an
// indirect probe, in case only that path is bad, and then a search for a relay (PathSearch).
//
// The root's own links have a limit. In a mass failure or under overload it delegates the uncovered
// nodes to responsive ones (SectorMap), and only scans for more of those while they are too few.
// It still probes the nodes to which their delegates have no path, so those get a relay search.
#pragma once

#include <map>

#include "core/heartbeat/crash_checker.hpp"
#include "core/heartbeat/heartbeat_slicer.hpp"
#include "core/heartbeat/probe_helper.hpp"
#include "core/heartbeat/sector_map.hpp"
#include "core/heartbeat/throttle.hpp"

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
    // Stale nodes then are probably starved, and would delay the probes of a sector.
    bool is_overloaded = false;
    // In an overload, the stale nodes that are silent for longer than one pause explains.
    IndexSet overdue_nodes;
    // Those, and the ones whose pause is about to end. A node that runs only briefly between two
    // pauses must find a heartbeat then.
    IndexSet due_nodes;
  };

  Prober(const Context& context, PeerLinks& links);

  void start_round(const Frame& heartbeat, const RoundOptions& options);
  // An extra heartbeat, to the targets of the current round.
  void send_heartbeat(const Frame& heartbeat, bool is_election_step);
  void send_to_children(const Frame& heartbeat);
  // Many nodes may be uncovered without any failure. In the next rounds only stale ones are
  // delegated.
  void delay_search();
  // The context's view has new deaths or nodes.
  void update_tree();
  // The following answers have sequences of another ballot.
  void reset_answers() { covering_answers_ = {}; }

  // On the root's own link to `node`.
  void record_answer(NodeIndex node, const SequenceTable& answers);
  // Except its refusals.
  void record_report(NodeIndex helper, const ProbeReport& report);
  void record_refusal(NodeIndex node, NodeIndex reporter);
  // Returns true for the first report about `node` in this round.
  bool record_path(NodeIndex node, NodeIndex relay);
  // For the next heartbeat.
  IndexSet find_unreached_nodes() const;
  RelayMap find_relays() const;
  bool is_searching() const { return !sectors_.get_targets().empty(); }
  // As in CrashChecker.
  IndexSet confirm_crashes();
  bool has_pending_crash_check() const { return crash_checker_.has_pending_check(); }

 private:
  // The root's own search for delegates, in the sectors that have none.
  struct Scan {
    uint32_t budget = 0;  // dials per round
    IndexSet probed_nodes;
    size_t delegate_count = 0;  // at the start of the round
    NodeIndex cursor = 0;
  };
  struct UncoveredNodes {
    IndexSet top_nodes;
    IndexSet deep_nodes;
  };

  // The live nodes that `rounds` has for this round or the `round_count` before it.
  IndexSet find_recent_nodes(const SequenceTable& rounds, Round round_count = 1) const;
  IndexSet find_reached_nodes(Round round_count = 1) const;
  UncoveredNodes find_uncovered_nodes(const RoundOptions& options) const;
  // Returns the uncovered nodes that the root probes itself, and delegates the others.
  IndexSet divide_targets(const IndexSet& covered_nodes, const RoundOptions& options);
  IndexSet select_overdue_targets(const IndexSet& overdue_nodes, const IndexSet& stale_nodes) const;
  IndexSet select_unreachable_targets() const;
  IndexSet find_possible_delegates() const;
  void send_probes(const IndexSet& skipped_nodes);
  IndexSet find_scan_targets() const;
  void update_scan_budget();
  void continue_search();
  std::vector<NodeIndex> find_helpers(bool includes_local_nodes) const;
  void send_indirect_probe(NodeIndex helper, const IndexSet& nodes, bool is_crash_check = false);
  void probe_indirectly(const IndexSet& nodes);
  void add_refusing_nodes(const IndexSet& nodes);
  void probe_refusing_nodes();
  std::set<NodeIndex> start_crash_check(const IndexSet& nodes);

  const Context& context_;
  PeerLinks& links_;
  Tree tree_;
  std::vector<NodeIndex> children_;
  HeartbeatSlicer heartbeat_;
  IndexSet starved_nodes_;  // the stale ones of an overloaded tree
  IndexSet targets_;
  IndexSet indirect_targets_;
  // The uncovered nodes that have answered a probe, and those that the root keeps for itself.
  // They remain targets through an outage.
  IndexSet answering_targets_;
  IndexSet linked_targets_;
  SectorMap sectors_;
  Round search_round_ = 0;  // the first after delay_search
  Scan scan_;
  NodeIndex refusal_cursor_ = 0;
  SequenceTable covering_answers_;
  // The last value of round_ at which each node was covered, answered by itself, and did so
  // on the root's own link. They record arrivals, so that a long path that keeps up needs no probe.
  Round round_ = 0;
  SequenceTable covered_rounds_;
  SequenceTable own_rounds_;
  SequenceTable direct_rounds_;
  // Those that helpers have reported without a path, in this round and in the previous one.
  IndexSet unreachable_nodes_;
  IndexSet previous_unreachable_nodes_;
  std::map<NodeIndex, NodeIndex> relaying_helpers_;   // by indirect target
  std::map<NodeIndex, uint32_t> path_report_counts_;  // of this round
  CrashChecker crash_checker_{context_, links_};
  IndexSet newly_refusing_nodes_;
  Throttle refusal_throttle_{context_.scheduler, [this] { probe_refusing_nodes(); }};
  IndexSet crash_check_helpers_;
  Timer search_timer_{context_.scheduler};
};

}  // namespace banyan::membership
