// Decides when a node of a resident tree has lost the root, and whether it starts the next one.
//
// The lowest live node should. A node that has lost the root pings the next lower node and, if that
// is silent, those at distances of 2^k. It starts a root if none answers and no candidate is
// running. A lost run of low nodes of any length thus costs one kCandidacyDelay. Two candidates at
// once are harmless: the ballots admit one.
#pragma once

#include <functional>

#include "core/membership/dialer.hpp"
#include "core/membership/timing.hpp"
#include "core/membership/watcher.hpp"

namespace banyan::membership {

class Succession {
 public:
  // `context` holds the node's installed view. `on_root_lost` must not call the Succession, except
  // for has_lost_root.
  Succession(const Context& context, std::function<void()> on_root_lost,
             std::function<void(const wire::CandidacyT&)> start_root);

  void record_lease(TimePoint issue_time, const RootStatus& status);
  // The root that this node follows has started a round.
  void record_root_round();
  // This node has promised to follow another root.
  void record_new_root();
  void record_candidate_round();
  void record_term(Term term) { highest_term_ = std::max(highest_term_, term); }
  void record_root_crash();
  bool has_lost_root() const { return dialer_ != nullptr; }
  bool has_had_lease() const { return lease_issue_time_.has_value(); }
  // False also while the root that this node has started is overdue, so that the next node tries.
  bool can_host_root() const {
    return has_had_lease() && context_.get_time() < root_start_deadline_;
  }

  // These accept any link.
  void handle_connected(LinkId link);
  void handle_closed(LinkId link, CloseReason reason);
  void handle_pong() { defer_candidacy(kCandidacyDelay); }

 private:
  void start_search(Duration candidacy_delay);
  void continue_search();
  void defer_candidacy(Duration delay);
  void send_ping(LinkId link) const;
  void start_candidate();
  std::vector<NodeIndex> select_lower_nodes() const;

  const Context& context_;
  std::function<void()> on_root_lost_;
  std::function<void(const wire::CandidacyT&)> start_root_;
  Term highest_term_ = 0;
  std::optional<TimePoint> lease_issue_time_;
  RootStatus root_status_;
  TimePoint candidacy_time_;
  TimePoint root_start_deadline_ = TimePoint::max();
  std::unique_ptr<Dialer> dialer_;  // while the root is lost
  Timer timer_;
};

}  // namespace banyan::membership
