// Sends heartbeats to this process's children and probe targets, and sums up their reports.
// "Unresponsive" is only a hint for the root: no timer of this class leads to a death.
//
// While a child has been silent for kLeaseRelayDelay, its children get heartbeats too. That only
// extends their leases during an outage of the root: they do not count as reached.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "core/membership/ballot.hpp"
#include "core/membership/dialer.hpp"
#include "core/membership/evidence.hpp"
#include "core/membership/reachability.hpp"

namespace banyan::membership {

class Watcher {
 public:
  // `on_change` runs inline when get_reachability, find_report or get_tally may have a new result.
  // It must not call the Watcher.
  Watcher(const Context& context, std::function<void()> on_change);

  // Follows the context's view. Tells the peers that it declares dead.
  void update_peers();
  void set_probe_targets(IndexSet targets);

  // Sends a heartbeat to every peer. No peer's lease will outlast `lease_deadline`.
  void start_round(uint64_t round, std::optional<TimePoint> lease_deadline);
  void repeat_round() { start_round(round_, lease_deadline_); }
  // The nodes that the root did not reach when it issued the next lease_deadline.
  void set_unreached_nodes(IndexSet nodes) { unreached_nodes_ = std::move(nodes); }
  void set_round_status(RoundStatus status) { round_status_ = std::move(status); }
  const RoundStatus& get_round_status() const { return round_status_; }
  uint64_t get_round() const { return round_; }
  std::optional<TimePoint> get_lease_deadline() const { return lease_deadline_; }
  // Root only: sets each peer's probe targets, and sends a heartbeat, which asks for a report, to
  // the peers that have or had any.
  void poll_probers(const std::map<NodeIndex, IndexSet>& targets_by_prober);
  void broadcast_frame(const Frame& frame);

  // Later heartbeats carry `proposal`. Returns false, and does nothing, if its ballot is not newer.
  bool open_ballot(const Proposal& proposal);
  const std::optional<Proposal>& get_proposal() const { return proposal_; }
  void add_votes(const Tally& tally);
  const Tally& get_tally() const { return tally_; }
  // MembershipReport::is_view_outdated, of this node or any report so far.
  void mark_view_outdated() { is_view_outdated_ = true; }
  bool is_view_outdated() const { return is_view_outdated_; }

  // Makes the peers whose last report is too old unresponsive.
  void expire_reports();
  const Reachability& get_reachability();
  // The oldest round that this process or one of its reached descendants has last answered.
  uint64_t get_confirmed_round() const;
  // The responsive peers that lag and that no other peer reaches. Such a peer has not answered the
  // last round: a node that receives nothing still reports changes.
  IndexSet find_unconfirmed_peers() const;
  // Children come first.
  std::vector<NodeIndex> get_responsive_peers() const;
  // The last report of `node` if it is responsive and the report arrived at or after `min_time`.
  const Reachability* find_report(NodeIndex node, TimePoint min_time = TimePoint::min()) const;

  std::optional<NodeIndex> find_peer(LinkId link) const { return dialer_.find_peer(link); }
  // In these functions `node` is the result of find_peer for the link.
  void handle_connected(NodeIndex node, LinkId link);
  void handle_report(NodeIndex node, const wire::MembershipReportT& report);
  void handle_closed(NodeIndex node, LinkId link, CloseReason reason);

 private:
  struct Peer {
    bool is_child = false;
    bool is_responsive = false;
    bool is_refusing = false;
    // A heartbeat has timed out since its last report.
    bool has_timed_out = false;
    // Its confirmed_round is so old that its report does not count for its descendants.
    bool is_lagging = false;
    uint64_t confirmed_round = 0;
    IndexSet probe_targets;
    Reachability report;
    TimePoint report_arrival_time;
    // Set while a heartbeat is unanswered or the link is down.
    std::optional<TimePoint> report_deadline;
    // The state of the current link.
    std::optional<int64_t> report_time_us;  // on the peer's clock
    uint64_t sent_epoch = 0;
    TimePoint granted_deadline;
  };

  // Returns whether lease_relay_targets_ has changed, and schedules its next update.
  bool update_lease_relay_targets();
  void schedule_lease_relay_update(Duration delay);
  void send_heartbeat(NodeIndex node, Peer& peer);
  void grant_lease(Peer& peer, wire::MembershipHeartbeatT& heartbeat) const;
  void expect_report(Peer& peer);
  void expire_report(Peer& peer);
  void update_lag(Peer& peer);
  void set_timed_out(Peer& peer, bool has_timed_out);
  void check_deadlines();
  void schedule_check(const Peer& peer);
  void record_change();
  Reachability compute_reachability() const;

  const Context& context_;
  std::function<void()> on_change_;
  Dialer dialer_;
  std::map<NodeIndex, Peer> peers_;
  IndexSet probe_targets_;
  IndexSet lease_relay_targets_;
  uint64_t round_ = 0;
  std::optional<TimePoint> lease_deadline_;
  IndexSet unreached_nodes_;
  RoundStatus round_status_;
  std::optional<Proposal> proposal_;
  Tally tally_;
  bool is_view_outdated_ = false;
  std::optional<Reachability> cached_reachability_;
  Timer check_timer_;
  TimePoint check_time_;
  Timer lease_relay_timer_{context_.scheduler};
};

}  // namespace banyan::membership
