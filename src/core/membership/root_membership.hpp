// The root's part of the protocol (membership.hpp): rounds, declarations, commits and views.
#pragma once

#include "core/failover/election.hpp"
#include "core/heartbeat/overload_detector.hpp"
#include "core/heartbeat/prober.hpp"
#include "core/heartbeat/search_progress.hpp"
#include "core/membership/bypass_policy.hpp"
#include "core/membership/membership.hpp"

namespace banyan {

class RootMembership final : public Membership {
 public:
  // With a `candidacy`, the root of `table` is this process (NodeTable::replace_root).
  RootMembership(Scheduler& scheduler, Transport& transport,
                 const std::shared_ptr<const NodeTable>& table, MembershipCallbacks callbacks,
                 const std::optional<wire::CandidacyT>& candidacy = std::nullopt);

  // The root has created every view of its mesh.
  void install_view(const View& /*view*/) override {}
  void end_startup() override { is_starting_ = false; }
  void set_announcements(const AnnouncementBatch& batch) override {
    announcements_ = batch;
    announcement_sequence_ = sent_sequence_ + 1;
  }
  // While the scheduler says that it has suspended the nodes and none answers, no round passes.
  void set_nodes_suspended(bool is_suspended) { are_nodes_suspended_ = is_suspended; }
  // The main threads of `nodes` have answered a request that the root made at `request_time`.
  // `on_recorded` runs, possibly inline, once a successor too would know that they have run.
  void record_confirmation(const IndexSet& nodes, TimePoint request_time,
                           std::function<void()> on_recorded);
  // In a resident tree, once its first view is published: a later view will have `joins`, unless
  // this root is replaced. They must follow those of the current view, and wait until each joining
  // node has answered a later heartbeat or is dead.
  void request_joins(Joins joins);
  // The live nodes that have left several rounds unanswered.
  IndexSet get_silent_nodes() const { return find_silent_nodes(membership::kRootTimeout); }
  // Those that have missed a round, except the ones that may only be hidden by such a parent.
  IndexSet get_suspects() const;
  // The dead nodes, without those that this root, or recently its predecessor, has seen crash.
  IndexSet get_unreachable_dead_nodes() const { return context_.view.dead_nodes - crashed_nodes_; }
  // The start of the last round that all of `nodes` have answered, if it is a recent one of this
  // root.
  std::optional<TimePoint> find_last_answer_time(const IndexSet& nodes) const;

 private:
  void handle_frame(LinkId link, std::optional<NodeIndex> peer, const Frame& frame);
  void handle_answer(NodeIndex peer, const wire::MembershipAnswer& answer, const Bytes& payload);
  void handle_probe_report(NodeIndex helper, const wire::MembershipProbeReport& message,
                           const Bytes& payload);
  bool is_current(membership::Ballot ballot, const membership::SequenceTable& answers) const;
  void record_search_progress(NodeIndex sender, const membership::SequenceTable& answers);
  void record_answers(NodeIndex sender, const membership::SequenceTable& answers,
                      const Bytes& accepted_heartbeat);
  void record_returns(const IndexSet& raised_nodes);
  void handle_refusals(const IndexSet& nodes, NodeIndex reporter);
  void count_votes(const Bytes& accepted_heartbeat);
  void commit_heartbeats();

  void start_round();
  void schedule_round();
  void advance_round();
  bool is_overloaded() const;
  void update_suspects();
  // The nodes that are suspects in the committed heartbeat or a later one.
  IndexSet get_recent_suspects() const;
  void send_extra_heartbeat();
  Frame make_heartbeat();
  Bytes encode_announcements();
  void schedule_update();
  void end_outage();
  void run_update();
  bool is_urgent_heartbeat_due() const;
  bool can_propose_joins() const;
  // These return whether the state has changed, so that the nodes need a heartbeat.
  bool propose_change();
  bool propose_deaths();
  bool publish_view(const membership::Bypasses& bypasses, const IndexSet& newly_dead_nodes = {},
                    const std::optional<Joins>& joins = std::nullopt);
  void adopt_joins(const Joins& joins);
  IndexSet find_silent_nodes(Duration timeout) const;
  IndexSet find_timed_out_nodes(Duration timeout) const;
  IndexSet get_starting_nodes() const;
  void fence_out(FencingReason reason);

  membership::Context context_;
  MembershipCallbacks callbacks_;
  membership::PeerLinks links_;
  membership::Heartbeat state_;
  membership::Prober prober_{context_, links_};
  membership::BypassPolicy bypass_policy_{context_, state_};
  membership::SearchProgress search_progress_;
  membership::OverloadDetector overload_detector_;
  std::optional<failover::Election> election_;
  std::optional<membership::ExpiryTimer> lease_;  // in a resident tree
  bool is_starting_;
  bool has_remote_nodes_ = false;
  std::optional<Joins> requested_joins_;
  bool are_nodes_suspended_ = false;
  bool is_fenced_out_ = false;
  membership::Sequence first_sequence_ = 1;          // of the elected phase
  membership::Sequence proposal_sequence_ = 0;       // the first that carries the open proposal
  membership::Sequence deferral_sequence_ = 0;       // and the newest confirmation
  membership::Sequence joins_request_sequence_ = 0;  // the first after request_joins
  membership::Sequence sent_sequence_ = 0;
  AnnouncementBatch announcements_;
  membership::Sequence announcement_sequence_ = 0;  // the first that carries them
  // Among the answers that have arrived since round_timer_ last ended a round or prolonged it.
  std::optional<membership::Sequence> newest_answered_sequence_;
  IndexSet crashed_nodes_;
  TimePoint crash_time_;  // of the last addition to state_.recently_crashed_nodes
  IndexSet suspects_;
  membership::SequenceTable suspect_sequences_;  // the last round in which each was one
  IndexSet overdue_nodes_;  // silent for longer than an outage explains, until they return
  membership::SequenceTable return_sequences_;  // the first that shows each one's newest return
  std::multimap<membership::Sequence, std::function<void()>> commit_callbacks_;
  IndexSet stale_nodes_;  // silent for kBypassTimeout
  bool has_outage_ended_ = false;
  // Heartbeats that do not wait for the next round, so that overdue leases are renewed at once.
  uint32_t urgent_heartbeat_count_ = 0;
  TimePoint round_time_;                                      // when the next round is due
  std::map<membership::Round, TimePoint> round_start_times_;  // for kLeaseDuration
  Duration cpu_wait_time_{};                                  // at the last late round
  bool has_deferred_round_ = false;
  Timer round_timer_{context_.scheduler};
  Timer update_timer_{context_.scheduler};
  // The heartbeat cancels the remaining dials of a PathSearch.
  membership::Throttle path_throttle_{context_.scheduler, [this] {
                                        if (!is_fenced_out_) send_extra_heartbeat();
                                      }};
};

}  // namespace banyan
