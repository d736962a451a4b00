#include "core/membership/node_role.hpp"

#include <algorithm>

namespace banyan::membership {

NodeRole::Follower::Follower(Context node_context, const View& view, uint64_t seed)
    : context(std::move(node_context)),
      watcher(context, [this] { responder.schedule_report(); }),
      responder(context, watcher, seed),
      expiry_timer(context.scheduler) {
  context.set_view(view);
  watcher.update_peers();
}

NodeRole::NodeRole(Context context, uint64_t seed, Duration first_lease,
                   MembershipCallbacks callbacks)
    : context_(std::move(context)),
      seed_(seed),
      callbacks_(std::move(callbacks)),
      lease_(std::make_unique<Lease>(context_.scheduler, first_lease,
                                     [this] { fence_out(FencingReason::kLeaseExpired); })) {
  if (context_.table->is_resident()) {
    const auto cast_pre_votes = [this] {
      for (auto entry = followers_.upper_bound(promised_term_); entry != followers_.end();
           ++entry) {
        cast_vote(entry->second);
      }
    };
    succession_ = std::make_unique<Succession>(context_, cast_pre_votes, callbacks_.start_root);
  }
  add_frame_handlers();
  context_.transport.set_handler(this);
  add_follower(context_.view);
}

void NodeRole::add_frame_handlers() {
  dispatcher_.add_handler<wire::MembershipReportT>(
      [this](LinkId link, const wire::MembershipReportT& report) { handle_report(link, report); });
  dispatcher_.add_handler<wire::MembershipHeartbeatT>(
      [this](LinkId link, const wire::MembershipHeartbeatT& heartbeat) {
        handle_heartbeat(link, heartbeat);
      });
  dispatcher_.add_handler<wire::MembershipDeclaredDead>(
      [this](LinkId, const auto&) { fence_out(FencingReason::kDeclaredDead); });
  dispatcher_.add_handler<wire::MembershipWitnessRequest>([this](LinkId link, const auto& request) {
    if (Follower* follower = find_follower(request.term())) {
      follower->responder.get_inquiry().handle_witness_request(link);
    }
  });
  dispatcher_.add_handler<wire::MembershipRootGone>(
      [this](LinkId, const auto& notice) { handle_root_gone(notice.term()); });
  if (!succession_) return;
  dispatcher_.add_handler<wire::MembershipSuperseded>(
      [this](LinkId, const auto& notice) { promise_term(notice.term()); });
  dispatcher_.add_handler<wire::MembershipPing>([this](LinkId link, const auto& ping) {
    // If the lost root has proposed the sender's death, a root on its machine would end with it.
    if (reject_if_dead(link, ping.node(), accepted_.get_dead_nodes())) return;
    if (ping.node() > context_.self && !succession_->can_host_root()) return;
    context_.transport.send_frame(link, make_frame(wire::MembershipPongT{}));
  });
  dispatcher_.add_handler<wire::MembershipPong>(
      [this](LinkId link, const auto&) { succession_->handle_pong(link); });
}

void NodeRole::end_startup() {
  if (is_stopped()) return;
  lease_->shorten_first_lease();
  if (Follower* follower = find_follower(promised_term_)) follower->responder.expect_heartbeat();
}

void NodeRole::stop() {
  succession_.reset();
  followers_.clear();
  lease_.reset();
}

NodeRole::Follower* NodeRole::find_follower(Term term) {
  const auto entry = followers_.find(term);
  return entry == followers_.end() ? nullptr : &entry->second;
}

void NodeRole::add_follower(const View& view) {
  followers_.try_emplace(view.get_term(), context_, view, seed_);
}

void NodeRole::on_link_connected(LinkId link) {
  for (auto& [term, follower] : followers_) {
    if (const auto node = follower.watcher.find_peer(link)) {
      follower.watcher.handle_connected(*node, link);
    } else {
      follower.responder.get_inquiry().handle_connected(link);
    }
  }
  if (succession_) succession_->handle_connected(link);
}

void NodeRole::on_frame(LinkId link, const Frame& frame) {
  if (is_stopped()) return;
  if (lease_->has_expired()) {
    fence_out(FencingReason::kLeaseExpired);
  } else if (!dispatcher_.dispatch_frame(link, frame)) {
    context_.transport.close_link(link);
    on_link_closed(link, CloseReason::kReset, "malformed frame");
  }
}

void NodeRole::on_link_closed(LinkId link, CloseReason reason, const std::string& /*detail*/) {
  for (auto& [term, follower] : followers_) {
    if (const auto node = follower.watcher.find_peer(link)) {
      follower.watcher.handle_closed(*node, link, reason);
    } else if (follower.responder.get_inquiry().handle_closed(link, reason)) {
      handle_root_gone(term);
      return;
    } else {
      follower.responder.handle_closed(link, reason);
    }
  }
  if (succession_) succession_->handle_closed(link, reason);
}

void NodeRole::handle_report(LinkId link, const wire::MembershipReportT& report) {
  for (auto& [term, follower] : followers_) {
    if (const auto node = follower.watcher.find_peer(link)) {
      follower.watcher.handle_report(*node, report);
      follower.responder.refresh_lagging_reports();
    }
  }
}

void NodeRole::handle_heartbeat(LinkId link, const wire::MembershipHeartbeatT& heartbeat) {
  if (reject_if_dead(link, heartbeat.watcher, accepted_.committed_dead_nodes)) return;
  if (heartbeat.term < promised_term_) {
    context_.reject_link(link, make_frame(wire::MembershipSupersededT{.term = promised_term_}));
    return;
  }
  const uint64_t installed_epoch = context_.view.epoch;
  const bool has_new_view = heartbeat.view && adopt_view(decode_view(*heartbeat.view));
  if (Follower* follower = find_follower(heartbeat.term)) {
    follow_heartbeat(*follower, link, heartbeat, has_new_view);
  }
  if (!is_stopped() && context_.view.epoch != installed_epoch && callbacks_.on_view) {
    callbacks_.on_view(context_.view);
  }
}

void NodeRole::follow_heartbeat(Follower& follower, LinkId link,
                                const wire::MembershipHeartbeatT& heartbeat, bool has_new_view) {
  Watcher& watcher = follower.watcher;
  if (succession_ && heartbeat.round > watcher.get_round()) accept_round(follower, link, heartbeat);
  const bool has_new_lease = accept_lease(follower, heartbeat);
  const bool is_lease_urgent =
      follower.lease_deadline &&
      *follower.lease_deadline - kUrgentLeaseExtension >= watcher.get_lease_deadline();
  const bool has_new_ballot = succession_ && heartbeat.proposal &&
                              watcher.open_ballot(Proposal::from_wire(*heartbeat.proposal));
  if (has_new_ballot || (succession_ && heartbeat.has_pre_vote)) cast_vote(follower);
  if (has_new_view || has_new_ballot || is_lease_urgent || heartbeat.round > watcher.get_round()) {
    watcher.start_round(std::max(heartbeat.round, watcher.get_round()), follower.lease_deadline);
    record_round(follower);
  }
  follower.responder.answer_heartbeat(link, heartbeat);
  if (has_new_lease && callbacks_.on_lease_extended) {
    callbacks_.on_lease_extended(*lease_->get_granted_deadline());
  }
}

void NodeRole::accept_round(Follower& follower, LinkId link,
                            const wire::MembershipHeartbeatT& heartbeat) {
  RoundStatus status{heartbeat.has_fast_rounds, heartbeat.is_urgent,
                     Duration(heartbeat.takeover_delay_us)};
  status.has_pre_vote = heartbeat.has_pre_vote;
  if (heartbeat.evidence) status.evidence = Evidence::from_wire(*heartbeat.evidence);
  follower.watcher.set_round_status(std::move(status));
  // A root that resumes has missed what a candidate has found meanwhile.
  const bool needs_handover = heartbeat.term == promised_term_ ? succession_->is_root_overdue()
                                                               : follower.watcher.get_round() == 0;
  if (needs_handover && heartbeat.watcher == kRootNode) {
    context_.transport.send_frame(link, make_frame(succession_->make_handover(kRoundTimeout)));
  }
}

bool NodeRole::accept_lease(Follower& follower, const wire::MembershipHeartbeatT& heartbeat) {
  if (!follower.is_root_elected() &&
      !follower.context.view.dead_nodes.contains(accepted_.get_dead_nodes())) {
    follower.watcher.mark_view_outdated();
    return false;
  }
  const TimePoint now = context_.get_time();
  const TimePoint deadline =
      std::min(TimePoint(Duration(heartbeat.report_time_us)), now) + Duration(heartbeat.lease_us);
  if (deadline <= follower.lease_deadline.value_or(now)) return false;
  follower.lease_deadline = deadline;
  const IndexSet unreached_nodes = IndexSet::from_wire(heartbeat.unreached_nodes);
  follower.watcher.set_unreached_nodes(unreached_nodes);
  const bool is_reached = !unreached_nodes.contains(context_.self);
  // A lease that a candidate forwards changes no state of the election or of a detection.
  if (!follower.is_root_elected()) {
    return is_reached && succession_->has_had_lease() && lease_->accept_grant(deadline);
  }
  const TimePoint issue_time = deadline - kLeaseDuration;
  const bool is_extended = lease_->accept_grant(
      succession_ && !is_reached ? issue_time + kUnreachedLeaseDuration : deadline);
  if (succession_ && lease_->get_granted_deadline()) succession_->record_lease(issue_time);
  // An unreached node may get a lease from a watcher whose report never arrives at the root.
  if (is_extended && is_reached && callbacks_.on_verdict_deferred) {
    callbacks_.on_verdict_deferred(deadline - kMinFreshLease);
  }
  return is_extended;
}

void NodeRole::record_round(Follower& follower) {
  if (!succession_) return;
  const Term term = follower.context.view.get_term();
  if (term == promised_term_) {
    succession_->record_root_round(follower.watcher.get_round_status());
    return;
  }
  succession_->record_term(term);
  succession_->record_candidate_round(follower.watcher.get_round_status());
  follower.expiry_timer.start(kElectionTimeout, [this, term] {
    if (term != promised_term_) followers_.erase(term);
  });
}

void NodeRole::install_view(const View& view) {
  if (is_stopped() || !adopt_view(view)) return;
  Follower& follower = followers_.at(view.get_term());
  follower.watcher.start_round(follower.watcher.get_round(), follower.lease_deadline);
}

bool NodeRole::adopt_view(const View& view) {
  const Term term = view.get_term();
  Follower* follower = find_follower(term);
  if (follower != nullptr ? view.epoch <= follower->context.view.epoch
                          : term < promised_term_ || !succession_) {
    return false;
  }
  if (view.dead_nodes.contains(context_.self)) {
    fence_out(FencingReason::kDeclaredDead);
    return false;
  }
  accepted_.committed_dead_nodes |= view.dead_nodes;
  // A term's first view only routes the candidate's heartbeats.
  if (view.epoch != get_first_epoch(term)) {
    promise_term(term);
    context_.set_view(view);
  }
  if (follower == nullptr) {
    add_follower(view);
    return true;
  }
  follower->context.set_view(view);
  follower->watcher.update_peers();
  follower->responder.close_stale_links();
  return true;
}

bool NodeRole::can_pre_vote(const Follower& candidate) {
  const Follower* root = find_follower(promised_term_);
  const bool is_watched_by_root = root != nullptr && root->responder.is_watched_by_root();
  return !succession_->has_had_lease() ||
         succession_->has_lost_root(is_watched_by_root ||
                                    candidate.watcher.get_round_status().has_pre_vote);
}

void NodeRole::cast_vote(Follower& follower) {
  const std::optional<Proposal>& proposal = follower.watcher.get_proposal();
  if (!proposal) return;
  const BallotKind kind = get_ballot_kind(proposal->ballot);
  if (kind == BallotKind::kPreVote && !can_pre_vote(follower)) return;
  if (kind != BallotKind::kPreVote) promise_term(follower.context.view.get_term());
  if (kind == BallotKind::kAccept) accepted_.merge_proposal(*proposal);
  follower.watcher.add_votes(
      {proposal->ballot, IndexSet::from_indexes({context_.self}), accepted_});
}

void NodeRole::promise_term(Term term) {
  if (term <= promised_term_) return;
  promised_term_ = term;
  while (!followers_.empty() && followers_.begin()->first < term) {
    followers_.begin()->second.responder.broadcast_frame(
        make_frame(wire::MembershipSupersededT{.term = term}));
    followers_.erase(followers_.begin());
  }
  succession_->record_term(term);
  succession_->record_new_root();
}

void NodeRole::handle_root_gone(Term term) {
  Follower* follower = find_follower(term);
  if (follower == nullptr) return;
  const Frame notice = make_frame(wire::MembershipRootGoneT{.term = term});
  // Probers can watch each other, so the notice is forwarded once.
  if (!std::exchange(follower->is_root_gone, true)) follower->watcher.broadcast_frame(notice);
  follower->responder.get_inquiry().answer_witness_requests(notice);
  if (term != promised_term_) {
    followers_.erase(term);
  } else if (succession_ && succession_->has_had_lease()) {
    follower->responder.get_inquiry().cancel();
    succession_->record_root_crash();
  } else {
    fence_out(FencingReason::kRootGone);
  }
}

bool NodeRole::reject_if_dead(LinkId link, NodeIndex node, const IndexSet& dead_nodes) const {
  if (!dead_nodes.contains(node)) return false;
  context_.reject_link(link, make_frame(wire::MembershipDeclaredDeadT{}));
  return true;
}

void NodeRole::fence_out(FencingReason reason) {
  stop();
  if (callbacks_.on_fenced_out) callbacks_.on_fenced_out(reason);
}

}  // namespace banyan::membership
