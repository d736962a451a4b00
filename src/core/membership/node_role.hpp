// A node's part of the membership protocol: holds the lease, votes, and routes link events.
//
// The node has one Follower per root that it hears from: the root of the promised term and, during
// an election, the candidates of higher terms.
#pragma once

#include "core/membership/lease.hpp"
#include "core/membership/membership.hpp"
#include "core/membership/responder.hpp"
#include "core/membership/succession.hpp"
#include "wire/dispatcher.hpp"

namespace banyan::membership {

class NodeRole final : public LinkHandler {
 public:
  NodeRole(Context context, uint64_t seed, Duration first_lease, MembershipCallbacks callbacks);

  void install_view(const View& view);
  void end_startup();
  // Cancels all timers and closes all links.
  void stop();

 private:
  // This node in the heartbeat tree of one root.
  struct Follower {
    Follower(Context node_context, const View& view, uint64_t seed);

    bool is_root_elected() const {
      const Term term = context.view.get_term();
      return term == 0 || context.view.epoch != get_first_epoch(term);
    }

    Context context;
    Watcher watcher;
    Responder responder;
    bool is_root_gone = false;
    // Of the newest lease that the root has issued, or a candidate forwards from the previous
    // roots.
    std::optional<TimePoint> lease_deadline;
    Timer expiry_timer;  // of a candidate's Follower
  };

  void on_link_connected(LinkId link) override;
  void on_frame(LinkId link, const Frame& frame) override;
  void on_link_closed(LinkId link, CloseReason reason, const std::string& detail) override;

  bool is_stopped() const { return !lease_; }
  void add_frame_handlers();
  Follower* find_follower(Term term);
  void add_follower(const View& view);
  void handle_report(LinkId link, const wire::MembershipReportT& report);
  void handle_heartbeat(LinkId link, const wire::MembershipHeartbeatT& heartbeat);
  void follow_heartbeat(Follower& follower, LinkId link,
                        const wire::MembershipHeartbeatT& heartbeat, bool has_new_view);
  void accept_round(Follower& follower, LinkId link, const wire::MembershipHeartbeatT& heartbeat);
  // Returns whether this node's own lease has been extended.
  bool accept_lease(Follower& follower, const wire::MembershipHeartbeatT& heartbeat);
  void record_round(Follower& follower);
  // Returns false if `view` is not newer for its term, is superseded or fences this node out.
  bool adopt_view(const View& view);
  bool can_pre_vote(const Follower& candidate);
  void cast_vote(Follower& follower);
  void promise_term(Term term);
  void handle_root_gone(Term term);
  bool reject_if_dead(LinkId link, NodeIndex node, const IndexSet& dead_nodes) const;
  void fence_out(FencingReason reason);

  Context context_;  // its view is the installed one
  uint64_t seed_;
  MembershipCallbacks callbacks_;
  Dispatcher<LinkId> dispatcher_;
  std::map<Term, Follower> followers_;
  Term promised_term_ = 0;
  Proposal accepted_;
  std::unique_ptr<Lease> lease_;
  std::unique_ptr<Succession> succession_;  // in a resident tree
};

}  // namespace banyan::membership
