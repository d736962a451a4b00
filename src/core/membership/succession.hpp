// Decides when a node of a resident tree starts a candidate, and when it gives up its root.
//
// A node that misses a round pings the next lower node and, if that is silent, the nodes at
// distances of 2^k. It starts a candidate if no lower node answers and none is running. A lost run
// of low nodes of any length thus costs one kCandidacyDelay. Until kRootTimeout it also needs an
// answer from a higher node, so that a blackout does not start a candidate on every node.
//
// The candidate probes silent nodes at once, but gets no pre-vote while the root may only be
// paused. Only the nodes that the root watches directly know since when it has been silent, so the
// others wait for one of them, for at most kIndirectTakeoverDelay. Two candidates at once are
// harmless: the ballots admit one.
#pragma once

#include <functional>

#include "core/membership/dialer.hpp"
#include "core/membership/evidence.hpp"
#include "core/membership/timing.hpp"

namespace banyan::membership {

class Succession {
 public:
  // `context` holds the node's installed view. `on_root_lost` runs periodically while
  // has_lost_root(true), and must not change the Succession.
  Succession(const Context& context, std::function<void()> on_root_lost,
             std::function<void(const wire::CandidacyT&)> start_root);

  void record_lease(TimePoint issue_time) {
    lease_issue_time_ = std::max(issue_time, lease_issue_time_.value_or(issue_time));
  }
  // The root that this node follows has started a round.
  void record_root_round(const RoundStatus& status);
  // This node has promised to follow another root.
  void record_new_root() { record_root_round({.has_fast_rounds = true, .is_urgent = true}); }
  void record_candidate_round(const RoundStatus& status);
  void record_term(Term term) { highest_term_ = std::max(highest_term_, term); }
  void record_root_crash();
  bool is_root_overdue() const { return dialer_ != nullptr; }
  // `is_silence_confirmed`: the root sends this node its rounds directly, or another node has lost
  // the root. Otherwise silent ancestors may have hidden some rounds.
  bool has_lost_root(bool is_silence_confirmed) const;
  bool has_had_lease() const { return lease_issue_time_.has_value(); }
  // False also while the root that this node has started is overdue, so that the next node tries.
  bool can_host_root() const {
    return has_had_lease() && context_.get_time() < root_start_deadline_;
  }
  // Omits evidence that is older than `max_evidence_age`.
  wire::MembershipHandoverT make_handover(Duration max_evidence_age) const;

  // These accept any link.
  void handle_connected(LinkId link);
  void handle_closed(LinkId link, CloseReason reason);
  void handle_pong(LinkId link);

 private:
  void record_evidence(const RoundStatus& status);
  void start_search(Duration candidacy_delay);
  void continue_search();
  void defer_candidacy(Duration delay);
  bool has_root_timed_out(Duration extra_delay = {}) const;
  void send_ping(LinkId link) const;
  void start_candidate();

  const Context& context_;
  std::function<void()> on_root_lost_;
  std::function<void(const wire::CandidacyT&)> start_root_;
  Term highest_term_ = 0;
  std::optional<TimePoint> lease_issue_time_;
  TimePoint overdue_time_;   // of the next round
  TimePoint takeover_time_;  // before it, only a crash is a loss of the root
  bool is_urgent_ = false;
  bool is_root_protected_ = false;
  bool has_root_crashed_ = false;
  Evidence evidence_;
  TimePoint evidence_time_;
  TimePoint root_start_deadline_ = TimePoint::max();
  // The remaining members describe the search, which runs while the root is overdue.
  std::unique_ptr<Dialer> dialer_;
  std::vector<NodeIndex> lower_nodes_;
  std::vector<NodeIndex> higher_nodes_;
  TimePoint candidacy_time_;
  bool is_deferring_ = false;  // to a lower node or a candidate
  TimePoint contact_time_;     // of the last answer or candidate's round
  // The earliest time of the current dials. No answer to them was due before it.
  TimePoint dial_start_time_;
  TimePoint higher_pong_time_ = TimePoint::min();
  Timer timer_;
};

}  // namespace banyan::membership
