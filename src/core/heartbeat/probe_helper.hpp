// A node's part in the root's probes: it sends a heartbeat to the targets that the root names, and
// merges what becomes of them into reports. The root so pays per helper, not per target.
#pragma once

#include <map>
#include <set>

#include "core/heartbeat/heartbeat.hpp"
#include "core/heartbeat/peer_links.hpp"

namespace banyan::membership {

// What a helper has seen since its previous report.
struct ProbeReport {
  static ProbeReport from_wire(const wire::MembershipProbeReport& message, uint32_t node_count);
  Frame to_frame(Ballot ballot, Bytes accepted_heartbeat) const;

  // The targets that have sent an answer. One that withholds its vote is not in `answers`.
  IndexSet responding_nodes;
  SequenceTable answers;
  // The part of `answers` that the targets have given for their descendants.
  SequenceTable covering_answers;
  IndexSet refusing_nodes;
  // In a crash check: the silent targets whose kernel has accepted the helper's connection.
  IndexSet accepting_nodes;
  // The highest of the targets' answers.
  Sequence rank_failure_sequence = 0;
  // The silent targets whose kernel has not answered the previous probe either.
  IndexSet unreachable_nodes;
};

class ProbeHelper {
 public:
  ProbeHelper(const Context& context, PeerLinks& links) : context_(context), links_(links) {}

  // Sends `heartbeat_frame`, which decodes to `heartbeat`, to the targets other than this node.
  void handle_probe(LinkId link, const wire::MembershipIndirectProbe& probe,
                    const Heartbeat& heartbeat, const Frame& heartbeat_frame);
  // These four ignore a peer that is no target. handle_refusal then returns false.
  void handle_answer(const wire::MembershipAnswer& answer, const Bytes& accepted_heartbeat);
  bool handle_refusal(NodeIndex peer);
  void forward_refusals(NodeIndex peer, const wire::MembershipRefusalsT& message);
  void forward_to_root(NodeIndex peer, const Frame& frame) const;
  void remove_link(LinkId link) { requests_.erase(link); }
  void expire_targets();

 private:
  // The probes that have arrived on one link, from a root or a candidate.
  struct Request {
    explicit Request(Scheduler& scheduler) : report_timer(scheduler), connect_timer(scheduler) {}

    Ballot ballot = 0;
    std::map<NodeIndex, TimePoint> probe_times;  // by target
    // They have neither answered nor refused their last probe.
    std::set<NodeIndex> pending_targets;
    IndexSet checked_targets;  // of crash checks, until connect_timer
    ProbeReport report;
    wire::MembershipRefusalsT forwarded_refusals;
    NewestHeartbeat accepted_heartbeat;
    Timer report_timer;
    Timer connect_timer;
  };

  void report_accepted_connections(LinkId link, Request& request);
  void resolve_target(LinkId link, Request& request, NodeIndex target);
  void schedule_report(LinkId link, Request& request);
  void send_report(LinkId link, Request& request) const;

  const Context& context_;
  PeerLinks& links_;
  std::map<LinkId, Request> requests_;
};

}  // namespace banyan::membership
