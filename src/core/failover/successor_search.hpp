// Decides whether this node starts a candidate, while it misses the root.
//
// Only the hosts search: the lowest nodes and as many evenly spread ones. A late heartbeat so
// causes the same few dials in a tree of any size. If the root stays silent for longer than any
// outage, all of them may be lost, and their number doubles each round. Such a further host leaves
// the search to its parent while that answers pings on the link of the heartbeats.
//
// A host pings one lower host each round and, if that is silent, the nodes at distances of 2^k, so
// a lost run of low nodes of any length costs no more time than one. It starts a candidate if no
// lower node answers and a higher one does: in an outage of the network no node does. Two
// candidates at once are harmless, but many delay each other. So when a higher node is heard again,
// the lower ones get a further ping, which the outage cannot have dropped.
//
// A firewall can let a machine answer pings, but keep its candidate from winning. The search then
// skips the nodes of that machine.
//
// On an overloaded machine silence proves little, and the pings' handshakes and the candidates add
// to the load. So while its own timer is late, a node pings only one lower node per round, for two
// rounds per distance. The lowest nodes thus go first, and node 0 does not wait at all.
// A root that shares such a machine with many daemons is probably starved, as a successor would be,
// and gets the time of a whole pause.
#pragma once

#include "core/failover/voter.hpp"
#include "core/heartbeat/peer_links.hpp"
#include "core/heartbeat/relay.hpp"

namespace banyan::failover {

class SuccessorSearch {
 public:
  using RootStarter = std::function<void(const NodeTable&, const wire::CandidacyT&)>;

  SuccessorSearch(const membership::Context& context, membership::PeerLinks& links,
                  const Voter& voter, RootStarter start_root)
      : context_(context), links_(links), voter_(voter), start_root_(std::move(start_root)) {}

  // Once per round, from kSuspicionTimeout after the last heartbeat. `timer_delay` is how late this
  // call is. `relay` is that of the missing root, or null.
  void run_round(Duration root_silence, bool has_root_crashed, Duration timer_delay,
                 const membership::Relay* relay);
  // A heartbeat has arrived.
  void end_search() {
    search_ = {};
    ping_timer_.cancel();
  }
  // Of any heartbeat.
  void record_term(Term term);
  // Accepts any frame.
  void handle_frame(LinkId link, std::optional<NodeIndex> peer, const Frame& frame);

 private:
  struct Search {
    int64_t silent_round_count = 0;  // also those before this node became a host
    int64_t parent_round = 0;        // its value at the last pong from the parent
    int64_t round = 0;
    // The last rounds in which a lower and a higher node were heard.
    int64_t lower_round = 0;
    int64_t higher_round = -1;
    int64_t overloaded_round = -1;  // the last one that began late
    bool has_pinged_all = false;
    TimePoint ping_time;
    TimePoint min_candidate_time = TimePoint::min();  // lower nodes may answer until then
    std::optional<NodeIndex> lower_node;
    bool is_candidate_machine = false;  // see MembershipPong
    // By lower node: the rounds in which it has answered for another machine's candidate.
    std::map<NodeIndex, uint32_t> candidate_round_counts;
    IndexSet failed_hosts;  // never contains this node, so a candidate remains
  };

  // False also while this node's candidate has failed to start, so that the next node tries.
  bool can_host_root() const;
  IndexSet get_eligible_nodes() const { return voter_.get_eligible_hosts() - search_.failed_hosts; }
  IndexSet get_hosts(int64_t doubling_count) const;
  IndexSet get_hosts() const;
  bool is_host() const;
  bool may_root_be_starved() const;
  void defer_to_node(NodeIndex lower_node, bool is_candidate_machine);
  bool is_remote_node(NodeIndex node) const;
  void record_higher_node();
  void ping_lower_nodes(const std::vector<NodeIndex>& lower_nodes);
  void send_pings(const std::vector<NodeIndex>& lower_nodes,
                  const std::vector<NodeIndex>& higher_nodes);
  void start_candidate(Duration root_silence, bool has_root_crashed);

  const membership::Context& context_;
  membership::PeerLinks& links_;
  const Voter& voter_;
  RootStarter start_root_;
  Search search_;
  TimePoint starvation_time_ = TimePoint::min();  // of the last round that began late
  Term highest_term_ = 0;
  // This node's newest candidate, and when it was started or last heard.
  Term own_term_ = 0;
  TimePoint own_term_time_ = TimePoint::min();
  bool is_candidate_starting_ = false;
  Timer ping_timer_{context_.scheduler};
};

}  // namespace banyan::failover
