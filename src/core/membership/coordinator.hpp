// The root's part of the protocol: starts rounds, appoints probers and creates views.
//
// A node is attached if its parent reaches it, and reached if any watcher does, in both cases over
// a chain of responsive links from the root. A node that is not attached is a Suspect and keeps its
// probers until it is attached again or dead. Probers are the root and nodes that it watches
// directly, so no order or result passes through a relay.
//
// In a resident tree, deaths and leases also need the Proposer's quorum. A candidate collects
// evidence like a root, and both continue from the evidence that nodes hand over. A candidate that
// reaches a majority forwards the newest lease of the previous roots to the nodes that missed it.
#pragma once

#include <functional>
#include <map>

#include "core/membership/bypass_policy.hpp"
#include "core/membership/proposer.hpp"
#include "core/membership/suspect.hpp"
#include "core/membership/takeover_guard.hpp"
#include "core/membership/verdict_deferrals.hpp"
#include "core/membership/watcher.hpp"

namespace banyan::membership {

class Coordinator {
 public:
  // `publish_view` must install the view in `context` and `watcher`. `on_lease_expired` may destroy
  // the Coordinator. Every root but the first has a `candidacy`.
  Coordinator(const Context& context, Watcher& watcher,
              std::function<void(const View&)> publish_view, std::function<void()> on_lease_expired,
              const std::optional<wire::CandidacyT>& candidacy);

  void end_startup();
  void set_takeover_policy(TakeoverPolicy policy);
  IndexSet get_suspects() const;
  IndexSet get_silent_nodes() const;
  // The Watcher's reachability has changed.
  void schedule_evaluation();
  // The Watcher has just handled a report from `node`.
  void record_report(NodeIndex node);
  void accept_handover(const wire::MembershipHandoverT& handover);

 private:
  struct Survey {
    IndexSet attached_nodes;
    IndexSet reached_nodes;
    IndexSet refusing_nodes;
    IndexSet responsive_probers;
    std::vector<NodeIndex> prober_candidates;
  };

  void start_round();
  void start_fast_rounds();
  // Updates lease_deadline_. Returns false if this root lacks the quorum for a new lease.
  bool issue_lease(TimePoint now);
  std::optional<Evidence> collect_evidence() const;
  void inherit_evidence(const wire::MembershipHandoverT& handover);
  void start_evaluation_timer(Duration delay);
  void evaluate_reports();
  Survey survey_nodes();
  void update_suspects(const Survey& survey);
  void inherit_failures();
  void assign_probers(const Survey& survey);
  void record_probe_failures(TimePoint min_report_time);
  IndexSet find_crashed_nodes(const Survey& survey);
  void update_view(const Survey& survey);
  void create_view(const IndexSet& newly_dead_nodes, const IndexSet& bypassed_nodes);
  void send_probe_orders();
  void update_watched_nodes();

  const Context& context_;
  Watcher& watcher_;
  std::function<void(const View&)> publish_view_;
  BypassPolicy bypass_policy_;
  std::optional<Proposer> proposer_;  // in a resident tree
  VerdictDeferrals deferrals_;
  TakeoverGuard takeover_guard_;
  std::optional<Evidence> inherited_evidence_;  // until the next evaluation
  TimePoint inherited_evidence_time_ = TimePoint::min();
  // Nodes whose earliest verdict time under the previous roots is known from their evidence.
  IndexSet inherited_nodes_;
  // A lower bound on the deadline of the newest lease that a previous root issued.
  std::optional<TimePoint> inherited_lease_deadline_;
  std::optional<TimePoint> lease_deadline_;  // that the heartbeats carry
  uint32_t urgent_round_count_ = 0;
  // The nodes whose silence counts: those heard from at least once, and after startup all.
  IndexSet started_nodes_;
  // Named as reached in any report since the last evaluation.
  IndexSet recently_reached_nodes_;
  IndexSet unreached_nodes_;
  std::map<NodeIndex, Suspect> suspects_;
  std::map<NodeIndex, IndexSet> targets_by_prober_;
  EvaluationTime evaluation_time_;
  TimePoint fast_rounds_end_time_;
  TimePoint start_time_;
  TimePoint round_time_ = start_time_;
  TimePoint next_round_time_ = round_time_;  // at the latest
  Timer round_timer_;
  Timer evaluation_timer_;
  Timer startup_timer_;
};

}  // namespace banyan::membership
