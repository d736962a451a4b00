#include "core/membership/node_membership.hpp"

#include "core/base/invariant.hpp"

namespace banyan {

using namespace membership;

namespace {

bool is_child(const Relay* relay, NodeIndex node) {
  return relay != nullptr && std::ranges::binary_search(relay->get_children(), node);
}

}  // namespace

NodeMembership::NodeMembership(Scheduler& scheduler, Transport& transport,
                               std::shared_ptr<const NodeTable> table, NodeIndex self,
                               MembershipCallbacks callbacks)
    : context_{scheduler, transport, std::move(table), self},
      callbacks_(std::move(callbacks)),
      links_(context_, {.on_frame = std::bind_front(&NodeMembership::handle_frame, this),
                        .on_refused = std::bind_front(&NodeMembership::handle_refusal, this),
                        .on_incoming_link_closed =
                            std::bind_front(&NodeMembership::handle_closed_link, this)}),
      lease_tracker_(self, get_failure_timeout(context_.table->is_resident())),
      lease_expiry_time_(scheduler.get_time() + kFirstLeaseDuration),
      exit_time_(lease_expiry_time_),
      exit_timer_(
          scheduler, kFirstLeaseDuration, /*warning_lead_time=*/kRootTimeout,
          {.get_cpu_wait_time = [this] { return callbacks_.get_cpu_wait_time() + root_wait_time_; },
           .on_deferred =
               [this](Duration deferral) {
                 cpu_wait_deferral_ = deferral;
                 report_exit_deferral();
               },
           .on_expiring =
               [&scheduler, self] {
                 log_event(scheduler, "lease_expiring", IndexSet::from_indexes({self}),
                           "no root has renewed its lease, so the daemon is about to kill its "
                           "ranks and exit");
               },
           .on_expired = [this] { fence_out(FencingReason::kLeaseExpired); }}),
      crash_check_(context_, links_, [this] { handle_root_crash(); }),
      search_(context_, links_, voter_, callbacks_.start_root),
      root_time_(scheduler.get_time()) {
  // It has no link yet whose closure would reveal the root's crash.
  if (context_.get_heartbeat_tree({}).get_parent(self) == kRootNode) watch_root();
}

void NodeMembership::end_startup() {
  if (lease_tracker_.has_lease()) return;
  lease_expiry_time_ = context_.get_time() + kLeaseDuration;
  set_exit_time(lease_expiry_time_);
}

void NodeMembership::set_exit_time(TimePoint time) {
  exit_time_ = std::max(time, lease_expiry_time_);
  exit_timer_.set_deadline(exit_time_);
  report_exit_deferral();
}

void NodeMembership::report_exit_deferral() const {
  callbacks_.on_exit_deferred(exit_time_ - lease_expiry_time_ + cpu_wait_deferral_);
}

void NodeMembership::send_dial_request(const wire::MeshDialRequestT& request) {
  // After an outage, TCP takes up to 1 s to repeat a connect.
  if (get_root_silence() < kSuspicionTimeout &&
      outage_end_time_ < context_.get_time() - kBypassTimeout) {
    dial_requests_.push_back(request);
  }
}

void NodeMembership::flush_dial_requests(const Frame& heartbeat_frame, const Relay& relay) {
  if (dial_requests_.empty()) return;
  const auto heartbeat = Heartbeat::from_frame(heartbeat_frame, {0, context_.get_node_count()});
  if (!heartbeat) return;
  // The entries of dead nodes are arbitrary.
  const IndexSet nodes =
      heartbeat->answers.find_nodes_since(heartbeat->get_cutoff(kSuspicionTimeout)) -
      heartbeat->view.dead_nodes;
  for (const auto& request : std::exchange(dial_requests_, {})) {
    if (nodes.contains(request.node) &&
        (request.destination == kRootNode || nodes.contains(request.destination))) {
      relay.send_upstream(make_frame(request));
    }
  }
}

Relay* NodeMembership::find_relay(Ballot ballot) {
  const auto entry = relays_.find(ballot);
  return entry == relays_.end() ? nullptr : &entry->second;
}

Relay* NodeMembership::find_root_relay() {
  return find_relay(make_ballot(voter_.get_promised_term(), Phase::kElected));
}

void NodeMembership::handle_frame(LinkId link, std::optional<NodeIndex> peer, const Frame& frame) {
  if (is_fenced_out_ || exit_timer_.has_expired()) return;
  if (const auto heartbeat =
          Heartbeat::from_frame(frame, {context_.self, context_.self + 1}, context_.view)) {
    handle_heartbeat(link, *heartbeat, frame);
  } else if (const auto* answer = get_header<wire::MembershipAnswer>(frame)) {
    if (peer == answer->node()) handle_answer(*answer, frame);
  } else if (const auto* probe = get_header<wire::MembershipIndirectProbe>(frame)) {
    handle_indirect_probe(link, *probe, frame);
  } else if (const auto view = unpack_header<wire::MembershipViewT>(frame)) {
    if (decode_view(*view).dead_nodes.contains(context_.self)) {
      fence_out(FencingReason::kDeclaredDead);
    }
  } else if (const auto message = unpack_header<wire::MembershipRefusalsT>(frame)) {
    if (!peer) return;
    probe_helper_.forward_refusals(*peer, *message);
    if (!is_child(find_root_relay(), *peer)) return;
    for (const wire::PortRefusal& refusal : message->refusals) add_refusal(refusal);
  } else if (const auto* path = get_header<wire::MembershipPath>(frame)) {
    handle_path(link, peer, *path, frame);
  } else if (frame.type == kFrameType<wire::MeshDialRequest>) {
    if (peer) forward_to_root(*peer, find_root_relay(), frame);
  } else if (const auto* rejection = get_header<wire::MembershipRejection>(frame)) {
    if (peer) forward_to_root(*peer, find_relay(rejection->ballot()), frame);
  } else {
    search_.handle_frame(link, peer, frame);
    crash_check_.handle_frame(link, frame);
  }
}

void NodeMembership::handle_heartbeat(LinkId link, const Heartbeat& heartbeat, const Frame& frame) {
  const Ballot ballot = heartbeat.get_ballot();
  const Term term = heartbeat.view.get_term();
  if (heartbeat.view.dead_nodes.contains(context_.self)) {
    fence_out(FencingReason::kDeclaredDead);
    return;
  }
  if (term != 0 && !context_.table->is_resident()) return;
  // The main thread has the missing view, and is about to pass it on.
  if (!context_.adopt_joins(heartbeat.view.joins)) return;
  search_.record_term(term);
  const bool is_granted = voter_.grants_ballot(heartbeat, get_root_silence());
  // A node withdraws its own candidate once it hears the root again.
  if (term < voter_.get_promised_term() || (!is_granted && get_host_node(term) == context_.self)) {
    context_.transport.send_frame(link, make_frame(wire::MembershipRejectionT{.ballot = ballot}));
    return;
  }
  if (heartbeat.phase != Phase::kPreVote) promise_term(term);
  Relay& relay = relays_.try_emplace(ballot, context_, links_, ballot).first->second;
  if (heartbeat.phase == Phase::kVote) relay.add_accepted_heartbeat(voter_.encode_accepted());
  const bool is_new = heartbeat.sequence > relay.get_sequence();
  const bool is_root_lost = is_new && shows_root_without_input(heartbeat, relay);
  if (is_new) {
    path_search_.handle_heartbeat(heartbeat, context_.get_time() - relay.get_heartbeat_time());
  }
  if (is_new && heartbeat.phase == Phase::kElected && std::exchange(has_new_rank_failure_, false)) {
    relay.record_rank_failure(heartbeat.sequence);
  }
  relay.handle_heartbeat(link, heartbeat, frame, is_granted);
  if (!is_new || heartbeat.phase == Phase::kPreVote) return;

  const TimePoint now = context_.get_time();
  if (!is_root_lost && now - std::exchange(root_time_, now) >= kBypassTimeout) {
    outage_end_time_ = now;
    callbacks_.on_outage_ended();
  }
  if (!is_root_lost && !crash_check_.has_crashed(term)) {
    crash_check_.cancel_check();
    search_.end_search();
    watch_root();
  }
  if (heartbeat.phase != Phase::kElected) return;
  follow_root(heartbeat, frame);
  flush_dial_requests(frame, relay);
  links_.close_idle_links(relay.get_children());
}

// A root that can send but not receive delivers one heartbeat on each established link, at any
// time, and must not delay its replacement. It has heard neither a quorum nor an answer of this
// node that no kernel has acknowledged. The first heartbeat after an outage looks the same.
bool NodeMembership::shows_root_without_input(const Heartbeat& heartbeat,
                                              const Relay& relay) const {
  return heartbeat.phase == Phase::kElected &&
         heartbeat.committed_sequence < heartbeat.get_cutoff(kRootTimeout) &&
         context_.get_time() - root_time_ < kBypassTimeout &&
         relay.has_stalled_link_after(heartbeat.answers.find_sequence(context_.self).value_or(0));
}

void NodeMembership::follow_root(const Heartbeat& heartbeat, const Frame& frame) {
  const TimePoint now = context_.get_time();
  voter_.accept_heartbeat(heartbeat, frame);
  // A successor may continue from a lower total.
  const auto added_time_ms = static_cast<int32_t>(
      heartbeat.cpu_wait_time_ms - std::exchange(root_wait_time_ms_, heartbeat.cpu_wait_time_ms));
  root_wait_time_ += std::chrono::milliseconds(std::max(added_time_ms, 0));
  if (added_time_ms > 0) exit_timer_.update_deferral();
  if (heartbeat.is_view_published() && adopt_view(heartbeat.view)) {
    callbacks_.on_view(context_.view);
  }
  if (const auto batch = decode_frame(frame.payload)) callbacks_.on_announcements(*batch);
  if (relays_by_node_ != heartbeat.relays) callbacks_.on_relays(relays_by_node_ = heartbeat.relays);
  if (const auto lease = lease_tracker_.add_heartbeat(heartbeat, now)) {
    check_invariant(lease->expiry_time <= now + kLeaseDuration, "a lease starts in the past");
    lease_expiry_time_ = lease->expiry_time;
    callbacks_.on_lease(*lease);
  }
  // A lease needs two heartbeats and a quorum between two pauses of this node. One heartbeat shows
  // that a root with a quorum counts it as live, unless the node's return is uncommitted: that root
  // may have been replaced by one that has declared it dead.
  const std::pair position(heartbeat.get_ballot(), heartbeat.committed_sequence);
  if (heartbeat.committed_sequence != 0 && position > committed_position_ &&
      !heartbeat.returning_nodes.contains(context_.self)) {
    committed_position_ = position;
    set_exit_time(lease_tracker_.get_exit_time(heartbeat));
  }
  std::erase_if(relays_, [&](const auto& entry) {
    return entry.second.get_heartbeat_time() < now - kFailureTimeout;
  });
  probe_helper_.expire_targets();
}

bool NodeMembership::adopt_view(const View& view) {
  if (is_fenced_out_ || view.epoch <= context_.view.epoch) return false;
  if (view.dead_nodes.contains(context_.self)) {
    fence_out(FencingReason::kDeclaredDead);
    return false;
  }
  if (!context_.adopt_joins(view.joins)) return false;
  if (view.root && view.get_term() != context_.view.get_term()) {
    context_.table = context_.table->replace_root(*view.root);
    links_.close_peer(kRootNode);
  }
  context_.view = view;
  promise_term(view.get_term());
  links_.close_dead_peers();
  return true;
}

void NodeMembership::promise_term(Term term) {
  if (!voter_.promise_term(term)) return;
  root_time_ = context_.get_time();
  while (!relays_.empty() && relays_.begin()->first < make_ballot(term, Phase::kPreVote)) {
    const auto& [ballot, relay] = *relays_.begin();
    relay.send_upstream(make_frame(wire::MembershipRejectionT{.ballot = ballot}));
    relays_.erase(relays_.begin());
  }
}

void NodeMembership::handle_answer(const wire::MembershipAnswer& answer, const Frame& frame) {
  probe_helper_.handle_answer(answer, frame.payload);
  Relay* relay = find_relay(answer.ballot());
  if (relay == nullptr) return;
  relay->add_accepted_heartbeat(frame.payload);
  relay->handle_answer(answer);
}

void NodeMembership::handle_indirect_probe(LinkId link, const wire::MembershipIndirectProbe& probe,
                                           const Frame& frame) {
  const IndexRange self{context_.self, context_.self + 1};
  const auto heartbeat_frame = decode_frame(frame.payload);
  const auto heartbeat =
      heartbeat_frame ? Heartbeat::from_frame(*heartbeat_frame, self, context_.view) : std::nullopt;
  if (!heartbeat) return;
  if (!decode_node_set(probe.targets(), self).empty()) {
    handle_heartbeat(link, *heartbeat, *heartbeat_frame);
  }
  if (!is_fenced_out_) probe_helper_.handle_probe(link, probe, *heartbeat, *heartbeat_frame);
}

void NodeMembership::handle_path(LinkId link, std::optional<NodeIndex> peer,
                                 const wire::MembershipPath& path, const Frame& frame) {
  const Relay* relay = find_relay(path.ballot());
  if (!peer) {
    context_.transport.send_frame(link, frame);
  } else if (relay != nullptr && path_search_.admit_report(path)) {
    path.relay() == context_.self ? relay->send_upstream(frame)
                                  : forward_to_root(*peer, relay, frame);
  }
}

// Two helpers can be each other's upstream, so only a frame from a child follows the relay.
void NodeMembership::forward_to_root(NodeIndex peer, const Relay* relay, const Frame& frame) const {
  probe_helper_.forward_to_root(peer, frame);
  if (is_child(relay, peer)) relay->send_upstream(frame);
}

void NodeMembership::handle_refusal(NodeIndex peer) {
  if (is_fenced_out_) return;
  crash_check_.handle_refusal(peer);
  if (peer == kRootNode) return;
  const bool is_probed = probe_helper_.handle_refusal(peer) || path_search_.has_dialed(peer);
  if (!is_probed || is_child(find_root_relay(), peer)) {
    add_refusal({peer, context_.self});
  }
}

void NodeMembership::add_refusal(wire::PortRefusal refusal) {
  refusal_reporters_[refusal.node()].insert(refusal.reporter());
  refusal_throttle_.request_run();
}

void NodeMembership::send_refusals() {
  wire::MembershipRefusalsT message;
  for (const auto& [node, reporters] : std::exchange(refusal_reporters_, {})) {
    for (const NodeIndex reporter : reporters) message.refusals.emplace_back(node, reporter);
  }
  if (const Relay* relay = find_root_relay()) relay->send_upstream(make_frame(message));
}

void NodeMembership::handle_closed_link(LinkId link) {
  if (is_fenced_out_) return;
  for (auto& [ballot, relay] : relays_) relay.remove_link(link);
  probe_helper_.remove_link(link);
  // Other nodes wait for watch_root: their parent may have crashed or be shutting down.
  if (context_.get_heartbeat_tree(context_.view.dead_nodes).get_parent(context_.self) ==
      kRootNode) {
    check_for_root_crash();
  }
}

void NodeMembership::check_for_root_crash() {
  const Relay* relay = find_root_relay();
  if (voter_.get_promised_term() == context_.view.get_term() &&
      (relay == nullptr || !relay->has_upstream_link()) && is_near_root()) {
    crash_check_.probe_root();
  }
}

// A firewall may block the root's own redial after an outage. A paused root stalls no link.
void NodeMembership::offer_link_to_root() {
  Relay* relay = find_root_relay();
  if (relay == nullptr || voter_.get_promised_term() != context_.view.get_term() ||
      crash_check_.has_crashed(context_.view.get_term()) ||
      context_.get_heartbeat_tree(context_.view.dead_nodes).get_parent(context_.self) !=
          kRootNode ||
      !relay->detect_upstream_stall()) {
    return;
  }
  links_.offer_link(kRootNode, make_frame(wire::MembershipLinkOfferT{.node = context_.self}));
}

// After a mass crash most survivors have no upstream link, and must not all dial the root.
bool NodeMembership::is_near_root() const {
  constexpr uint32_t kMaxSubtreeDivisor = 64;
  const Tree tree = context_.get_heartbeat_tree(context_.view.dead_nodes);
  const NodeIndex parent = tree.get_parent(context_.self);
  return parent == kRootNode || tree.get_parent(parent) == kRootNode ||
         tree.get_subtree(context_.self).size() * kMaxSubtreeDivisor >= context_.get_node_count();
}

Duration NodeMembership::get_root_silence() const {
  const Duration silence = context_.get_time() - root_time_;
  return crash_check_.has_crashed(voter_.get_promised_term()) ? silence + kRootTimeout : silence;
}

void NodeMembership::watch_root(Duration timer_delay) {
  // The root was probably suspended along with this node.
  if (timer_delay > SuspensionGrace::kMinGap) root_time_ = context_.get_time();
  const Duration silence = get_root_silence();
  if (silence >= kSuspicionTimeout) {
    check_for_root_crash();
    search_.run_round(silence, crash_check_.has_crashed(voter_.get_promised_term()), timer_delay,
                      find_root_relay());
  }
  if (silence >= kBypassTimeout) offer_link_to_root();
  const Duration delay =
      silence >= kSuspicionTimeout ? kHeartbeatInterval : kSuspicionTimeout - silence;
  root_timer_.start(delay, [this, due_time = context_.get_time() + delay] {
    watch_root(context_.get_time() - due_time);
  });
}

void NodeMembership::handle_root_crash() {
  if (voter_.has_accepted() || context_.self >= context_.table->get_launch_node_count()) {
    watch_root();
  } else {
    fence_out(FencingReason::kRootCrashed);
  }
}

void NodeMembership::fence_out(FencingReason reason) {
  if (std::exchange(is_fenced_out_, true)) return;
  root_timer_.cancel();
  log_event(context_.scheduler, "fenced_out", IndexSet::from_indexes({context_.self}),
            "the daemon kills its ranks and exits: {}", describe_fencing_reason(reason));
  callbacks_.on_fenced_out(reason);
}

}  // namespace banyan
