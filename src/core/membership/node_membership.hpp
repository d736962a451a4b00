// A node's part of the protocol (membership.hpp): follows the root's heartbeats, holds the lease,
// and notices when they stop.
#pragma once

#include "core/failover/root_crash_check.hpp"
#include "core/failover/successor_search.hpp"
#include "core/failover/voter.hpp"
#include "core/heartbeat/path_search.hpp"
#include "core/heartbeat/probe_helper.hpp"
#include "core/heartbeat/relay.hpp"
#include "core/heartbeat/throttle.hpp"
#include "core/membership/lease_tracker.hpp"
#include "core/membership/membership.hpp"

namespace banyan {

class NodeMembership final : public Membership {
 public:
  NodeMembership(Scheduler& scheduler, Transport& transport, std::shared_ptr<const NodeTable> table,
                 NodeIndex self, MembershipCallbacks callbacks);

  void install_view(const View& view) override { adopt_view(view); }
  void end_startup() override;
  void send_dial_request(const wire::MeshDialRequestT& request) override;
  void record_rank_failure() override { has_new_rank_failure_ = true; }

 private:
  void handle_frame(LinkId link, std::optional<NodeIndex> peer, const Frame& frame);
  void handle_heartbeat(LinkId link, const membership::Heartbeat& heartbeat, const Frame& frame);
  bool shows_root_without_input(const membership::Heartbeat& heartbeat,
                                const membership::Relay& relay) const;
  void follow_root(const membership::Heartbeat& heartbeat, const Frame& frame);
  void set_exit_time(TimePoint time);
  void report_exit_deferral() const;
  void flush_dial_requests(const Frame& heartbeat_frame, const membership::Relay& relay);
  void handle_answer(const wire::MembershipAnswer& answer, const Frame& frame);
  void handle_indirect_probe(LinkId link, const wire::MembershipIndirectProbe& probe,
                             const Frame& frame);
  void handle_path(LinkId link, std::optional<NodeIndex> peer, const wire::MembershipPath& path,
                   const Frame& frame);
  void forward_to_root(NodeIndex peer, const membership::Relay* relay, const Frame& frame) const;
  void handle_refusal(NodeIndex peer);
  void add_refusal(wire::PortRefusal refusal);
  void send_refusals();
  void handle_closed_link(LinkId link);
  void handle_root_crash();
  // Returns false if `view` is not newer, or fences this node out.
  bool adopt_view(const View& view);
  void promise_term(Term term);
  void watch_root(Duration timer_delay = {});
  void check_for_root_crash();
  void offer_link_to_root();
  bool is_near_root() const;
  Duration get_root_silence() const;
  membership::Relay* find_relay(membership::Ballot ballot);
  membership::Relay* find_root_relay();
  void fence_out(FencingReason reason);

  membership::Context context_;
  MembershipCallbacks callbacks_;
  membership::PeerLinks links_;
  // One for the root and, during an election, for each phase of each candidate.
  std::map<membership::Ballot, membership::Relay> relays_;
  membership::ProbeHelper probe_helper_{context_, links_};
  membership::PathSearch path_search_{context_, links_};
  membership::RelayMap relays_by_node_;  // of the last heartbeat
  membership::LeaseTracker lease_tracker_;
  uint32_t root_wait_time_ms_ = 0;  // as in the last heartbeat
  Duration root_wait_time_{};
  TimePoint lease_expiry_time_;
  // The node exits at LeaseTracker::get_exit_time of the last heartbeat with a new commit, and
  // not before its lease has expired.
  std::pair<membership::Ballot, membership::Sequence> committed_position_;
  TimePoint exit_time_;
  Duration cpu_wait_deferral_{};
  membership::ExpiryTimer exit_timer_;
  failover::Voter voter_{context_};
  failover::RootCrashCheck crash_check_;
  failover::SuccessorSearch search_;
  bool is_fenced_out_ = false;
  bool has_new_rank_failure_ = false;  // since the last heartbeat
  TimePoint root_time_;                // of the last heartbeat from the promised term
  TimePoint outage_end_time_ = TimePoint::min();
  std::vector<wire::MeshDialRequestT> dial_requests_;           // until the next heartbeat
  std::map<NodeIndex, std::set<NodeIndex>> refusal_reporters_;  // by node, until they are sent
  membership::Throttle refusal_throttle_{context_.scheduler, [this] { send_refusals(); }};
  Timer root_timer_{context_.scheduler};
};

}  // namespace banyan
