#include "core/membership/root_membership.hpp"

#include "core/base/invariant.hpp"

namespace banyan {

using namespace membership;

namespace {

// A lease takes one heartbeat that shows the node's answer, and one that shows its commit.
constexpr uint32_t kHeartbeatsPerLease = 2;
// The lease of the root's host ends at least 0.7 s before the root's own, and its watchdog then
// kills both processes.
constexpr Duration kWarningLeadTime = 3 * kRootTimeout;

View make_first_view(const NodeTable& table, const std::optional<wire::CandidacyT>& candidacy) {
  if (!candidacy) return {};
  View view = decode_view(*candidacy->view);
  view.root = std::make_shared<NodeEntry>(table.get_entry(kRootNode));
  return view;
}

}  // namespace

RootMembership::RootMembership(Scheduler& scheduler, Transport& transport,
                               const std::shared_ptr<const NodeTable>& table,
                               MembershipCallbacks callbacks,
                               const std::optional<wire::CandidacyT>& candidacy)
    : context_{scheduler, transport, table, kRootNode, make_first_view(*table, candidacy)},
      callbacks_(std::move(callbacks)),
      links_(context_, {.on_frame = std::bind_front(&RootMembership::handle_frame, this),
                        .on_refused =
                            [this](NodeIndex node) {
                              handle_refusals(IndexSet::from_indexes({node}), kRootNode);
                            },
                        .on_incoming_link_closed = [](LinkId) {}}),
      state_{.view = context_.view},
      is_starting_(!candidacy),
      round_time_(scheduler.get_time()) {
  adopt_joins(context_.view.joins);
  if (candidacy) {
    election_.emplace(context_, state_);
  } else {
    state_.answers.raise_nodes(context_.get_live_nodes(), 0);
  }
  if (table->is_resident()) {
    lease_.emplace(scheduler, candidacy ? kLeaseDuration : kFirstLeaseDuration, kWarningLeadTime,
                   ExpiryTimer::Callbacks{
                       .get_cpu_wait_time = callbacks_.get_cpu_wait_time,
                       .on_expiring =
                           [&scheduler] {
                             log_event(
                                 scheduler, "lease_expiring", {},
                                 "the root reaches no quorum of the nodes, and is about to exit");
                           },
                       .on_expired = [this] { fence_out(FencingReason::kLeaseExpired); }});
  }
  state_.sequence = first_sequence_;
  start_round();
}

IndexSet RootMembership::find_silent_nodes(Duration timeout) const {
  if (election_) return {};
  return context_.get_live_nodes() - state_.answers.find_nodes_since(state_.get_cutoff(timeout));
}

IndexSet RootMembership::get_starting_nodes() const {
  if (!is_starting_) return {};
  return context_.get_live_nodes() - state_.answers.find_nodes_since(1);
}

IndexSet RootMembership::get_suspects() const {
  const Tree tree = context_.get_heartbeat_tree(context_.view.dead_nodes);
  const IndexSet nodes = find_silent_nodes(kSuspicionTimeout);
  IndexSet suspects = get_silent_nodes() - get_starting_nodes();
  for (const NodeIndex node : nodes.to_vector()) {
    if (!nodes.contains(tree.get_parent(node))) suspects.insert(node);
  }
  return suspects;
}

std::optional<TimePoint> RootMembership::find_last_answer_time(const IndexSet& nodes) const {
  const auto sequence = state_.answers.find_common_sequence(nodes, nodes.size());
  if (!sequence) return std::nullopt;
  const auto entry = round_start_times_.find(get_round(*sequence));
  return entry == round_start_times_.end() ? std::nullopt : std::optional(entry->second);
}

IndexSet RootMembership::get_recent_suspects() const {
  const Round committed_round = get_round(state_.committed_sequence);
  return suspect_sequences_.find_nodes_since(get_first_sequence(committed_round)) -
         context_.view.dead_nodes;
}

void RootMembership::record_confirmation(const IndexSet& nodes, TimePoint request_time,
                                         std::function<void()> on_recorded) {
  const IndexSet suspects = nodes & get_recent_suspects();
  const Round round =
      get_round(state_.sequence) - to_rounds(context_.get_time() - request_time) - 1;
  const Sequence sequence = get_first_sequence(std::max<Round>(round, 0));
  if (!state_.deferrals.raise_nodes(suspects, sequence).empty()) {
    end_outage();
    deferral_sequence_ = sent_sequence_ + 1;
  }
  if (lease_ && !suspects.empty() && state_.committed_sequence < deferral_sequence_) {
    commit_callbacks_.emplace(deferral_sequence_, std::move(on_recorded));
  } else {
    on_recorded();
  }
}

void RootMembership::start_round() {
  const auto find_starved_nodes = [this](Duration silence) {
    return is_overloaded() ? stale_nodes_ & find_silent_nodes(silence) : IndexSet();
  };
  prober_.start_round(make_heartbeat(),
                      {.stale_nodes = stale_nodes_,
                       .starting_nodes = get_starting_nodes(),
                       .is_urgent = bypass_policy_.is_death_overdue(),
                       .keeps_targets = !state_.is_view_published(),
                       .is_overloaded = is_overloaded(),
                       .overdue_nodes = find_starved_nodes(kMaxOutage + kSuspicionTimeout),
                       .due_nodes = find_starved_nodes(kMaxOutage - kSuspicionTimeout)});
  schedule_round();
}

void RootMembership::schedule_round() {
  round_time_ += kHeartbeatInterval;
  round_timer_.start(round_time_ - context_.get_time(), [this] { advance_round(); });
}

void RootMembership::advance_round() {
  if (lease_ && lease_->has_expired()) return;
  if (are_nodes_suspended_ && find_silent_nodes(kSuspicionTimeout) == context_.get_live_nodes()) {
    if (lease_) lease_->set_deadline(context_.get_time() + kLeaseDuration);
    round_time_ = context_.get_time() + kHeartbeatInterval;
    round_timer_.start(kHeartbeatInterval, [this] { advance_round(); });
    return;
  }
  // Rounds never catch up: the time for which the root did not run counts against no node.
  const Duration delay = context_.get_time() - round_time_;
  if (delay > kMaxExchangeDelay) {
    // A pause is no wait for a CPU.
    const Duration wait_time = callbacks_.get_cpu_wait_time();
    const Duration added_time = wait_time - std::exchange(cpu_wait_time_, wait_time);
    state_.cpu_wait_time_ms +=
        std::clamp(added_time, Duration(), delay) / std::chrono::milliseconds(1);
  }
  if (delay > kHeartbeatInterval / 2) {
    round_time_ += delay;
    prober_.delay_search();  // What has starved the root may starve the nodes too.
  }
  if (delay >= kRootTimeout) {
    log_event(context_.scheduler, "root_stalled", {}, "the root did not run for {} ms",
              delay / std::chrono::milliseconds(1));
    urgent_heartbeat_count_ = kHeartbeatsPerLease + 1;
    send_extra_heartbeat();
  }
  // Unread answers must not look missing.
  has_deferred_round_ = delay > kHeartbeatInterval / 2 && !has_deferred_round_;
  if (has_deferred_round_) {
    round_timer_.start(kBatchDelay, [this] { advance_round(); });
    return;
  }
  // If even the newest answer is late, the delay is the root's own or everybody's. The round then
  // goes on, without further probes.
  const auto answered_sequence = std::exchange(newest_answered_sequence_, std::nullopt);
  if (answered_sequence && *answered_sequence < state_.get_cutoff(kSuspicionTimeout)) {
    ++state_.sequence;
    prober_.send_to_children(make_heartbeat());
    schedule_round();
    return;
  }
  state_.sequence = get_first_sequence(get_round(state_.sequence) + 1);
  if (!election_) {
    round_start_times_.emplace(get_round(state_.sequence), context_.get_time());
    if (std::ssize(round_start_times_) > to_rounds(kLeaseDuration)) {
      round_start_times_.erase(round_start_times_.begin());
    }
    state_.deferrals.raise_nodes(get_starting_nodes(), state_.sequence);
    state_.deferrals.erase_before(state_.get_cutoff(kLeaseDuration));
    if (context_.get_time() > crash_time_ + kLeaseDuration) state_.recently_crashed_nodes = {};
    search_progress_.start_round(get_round(state_.sequence), prober_.is_searching());
    update_suspects();
    stale_nodes_ = find_silent_nodes(kBypassTimeout) - get_starting_nodes();
    propose_change();
    // Heartbeats and answers wait in the queues of starved machines, which no kernel reports.
    if (is_overloaded()) {
      state_.cpu_wait_time_ms += kHeartbeatInterval / std::chrono::milliseconds(1);
    }
    if (state_.is_view_published()) {
      publish_view(bypass_policy_.choose_bypasses(get_starting_nodes(), is_overloaded()));
    }
  }
  start_round();
}

bool RootMembership::is_overloaded() const {
  return overload_detector_.find_overload_round() >= get_round(state_.get_cutoff(kFailureTimeout));
}

void RootMembership::update_suspects() {
  const IndexSet old_suspects =
      std::exchange(suspects_, get_silent_nodes() - get_starting_nodes()) -
      context_.view.dead_nodes;
  if (const IndexSet nodes = suspects_ - old_suspects; !nodes.empty()) {
    log_event(context_.scheduler, "node_suspected", nodes, "no answer for {} rounds",
              to_rounds(kRootTimeout));
  }
  if (const IndexSet nodes = old_suspects - suspects_; !nodes.empty()) {
    log_event(context_.scheduler, "node_recovered", nodes, "answers again");
  }
  // After a mere pause, a node must not depend on a commit: the quorum may be paused too.
  overdue_nodes_ = suspects_ & find_silent_nodes(kMaxOutage + kRootTimeout);
  suspect_sequences_.raise_nodes(suspects_, state_.sequence);
  suspect_sequences_.erase_before(get_first_sequence(get_round(state_.committed_sequence)));
  callbacks_.on_round(!get_recent_suspects().empty());
}

Frame RootMembership::make_heartbeat() {
  check_invariant(election_ || state_.sequence >= first_sequence_, "sequences grow across terms");
  sent_sequence_ = state_.sequence;
  const bool allows_relay_search = !is_overloaded() || stale_nodes_.size() <= kMaxSilentNodeCount;
  state_.unreached_nodes = allows_relay_search ? prober_.find_unreached_nodes() : IndexSet();
  if (const RelayMap relays = prober_.find_relays();
      std::exchange(state_.relays, relays) != relays) {
    callbacks_.on_relays(relays);
  }
  if (!context_.table->is_resident()) state_.committed_sequence = state_.sequence;
  return_sequences_.erase_before(state_.committed_sequence + 1);
  // An overload defers every exit, and its commits can lag behind the next return.
  state_.returning_nodes = is_overloaded() ? IndexSet() : return_sequences_.find_nodes_since(0);
  if (urgent_heartbeat_count_ > 0) --urgent_heartbeat_count_;
  if (urgent_heartbeat_count_ > 0) schedule_update();
  Frame heartbeat = state_.to_frame();
  heartbeat.payload = encode_announcements();
  return heartbeat;
}

Bytes RootMembership::encode_announcements() {
  IndexSet& nodes = announcements_.nodes;
  if (nodes.empty()) return {};
  nodes =
      nodes - state_.answers.find_nodes_since(announcement_sequence_) - context_.view.dead_nodes;
  return nodes.empty() ? Bytes() : encode_frame(announcements_.to_frame(context_.view.get_term()));
}

void RootMembership::send_extra_heartbeat() {
  ++state_.sequence;
  prober_.send_heartbeat(make_heartbeat(), /*is_election_step=*/!state_.is_view_published());
}

void RootMembership::schedule_update() {
  update_timer_.start_unless_pending(kBatchDelay, [this] { run_update(); });
}

void RootMembership::end_outage() {
  has_outage_ended_ = true;
  urgent_heartbeat_count_ = kHeartbeatsPerLease;
  schedule_update();
}

void RootMembership::run_update() {
  if (election_) return;
  if (std::exchange(has_outage_ended_, false)) callbacks_.on_outage_ended();
  if (propose_change() || is_urgent_heartbeat_due() ||
      (requested_joins_ && sent_sequence_ < joins_request_sequence_)) {
    send_extra_heartbeat();
  }
}

bool RootMembership::is_urgent_heartbeat_due() const {
  return urgent_heartbeat_count_ > 0 && state_.committed_sequence == state_.sequence;
}

IndexSet RootMembership::find_timed_out_nodes(Duration timeout) const {
  const Sequence cutoff = state_.get_cutoff(timeout);
  IndexSet nodes = find_silent_nodes(timeout) - state_.deferrals.find_nodes_since(cutoff);
  if (nodes.empty()) return nodes;
  if (const auto round = overload_detector_.find_overload_round()) {
    nodes = nodes - (state_.answers.find_nodes_since(state_.get_cutoff(kMaxFailureTimeout)) -
                     state_.answers.find_nodes_since(get_first_sequence(*round)));
  }
  const auto round = search_progress_.find_first_open_round(get_round(cutoff) - 1);
  return round ? nodes - state_.answers.find_nodes_since(get_first_sequence(*round)) : nodes;
}

void RootMembership::request_joins(Joins joins) {
  if (is_fenced_out_) return;
  requested_joins_ = std::move(joins);
  joins_request_sequence_ = sent_sequence_ + 1;
  update_timer_.start({}, [this] { run_update(); });
}

// Silent nodes that became voters could leave the tree without a quorum.
bool RootMembership::can_propose_joins() const {
  if (!requested_joins_) return false;
  const Sequence sequence = std::max(joins_request_sequence_, state_.get_cutoff(kSuspicionTimeout));
  return state_.answers.find_nodes_since(sequence).contains(context_.get_live_nodes() -
                                                            context_.get_voters());
}

bool RootMembership::propose_change() {
  // A root that has lost its quorum misses nodes that the others may well reach.
  if (state_.has_proposal() || !state_.is_view_published() ||
      state_.committed_sequence < state_.get_cutoff(kBypassTimeout)) {
    return false;
  }
  if (propose_deaths()) return true;
  if (!can_propose_joins()) return false;
  check_invariant(*requested_joins_ > context_.view.joins, "joins only advance");
  state_.proposed_joins = std::exchange(requested_joins_, std::nullopt);
  proposal_sequence_ = sent_sequence_ + 1;
  return true;
}

bool RootMembership::propose_deaths() {
  const Duration timeout = get_failure_timeout(context_.table->is_resident());
  const IndexSet silent_nodes = find_timed_out_nodes(timeout);
  const IndexSet crashed_nodes = prober_.confirm_crashes() - silent_nodes;
  const IndexSet nodes = silent_nodes | crashed_nodes;
  if (nodes.empty()) return false;
  if (!silent_nodes.empty()) {
    log_event(context_.scheduler, "node_failed", silent_nodes, "no answer for {} ms",
              timeout / std::chrono::milliseconds(1));
  }
  if (!crashed_nodes.empty()) {
    log_event(context_.scheduler, "node_failed", crashed_nodes, "its port refuses connections");
  }
  crashed_nodes_ = (crashed_nodes_ - nodes) | crashed_nodes;
  bypass_policy_.record_deaths(nodes);
  if (!context_.table->is_resident()) return publish_view(bypass_policy_.get_bypasses(), nodes);
  state_.proposed_dead_nodes = nodes;
  state_.recently_crashed_nodes = (state_.recently_crashed_nodes - nodes) | crashed_nodes;
  if (!crashed_nodes.empty()) crash_time_ = context_.get_time();
  proposal_sequence_ = sent_sequence_ + 1;
  return true;
}

bool RootMembership::publish_view(const Bypasses& bypasses, const IndexSet& newly_dead_nodes,
                                  const std::optional<Joins>& joins) {
  View& view = context_.view;
  if (state_.is_view_published() && newly_dead_nodes.empty() && !joins &&
      bypasses == bypass_policy_.get_bypasses()) {
    return false;
  }
  check_invariant(!election_, "only an elected root publishes a view");
  check_invariant(context_.get_live_nodes().contains(newly_dead_nodes), "only live nodes die");
  check_invariant(
      !lease_ || newly_dead_nodes.empty() || state_.committed_sequence >= proposal_sequence_,
      "a resident tree publishes only committed deaths");
  ++view.epoch;
  const auto log_change = [&](const char* type, const IndexSet& nodes) {
    if (!nodes.empty()) log_event(context_.scheduler, type, nodes, "in view {:x}", view.epoch);
  };
  const IndexSet old_nodes = view.is_flat ? context_.get_live_nodes() : view.bypassed_nodes;
  const IndexSet new_nodes = bypasses.is_flat ? context_.get_live_nodes() : bypasses.nodes;
  log_change("node_dead", newly_dead_nodes);
  log_change("node_bypassed", new_nodes - old_nodes);
  log_change("node_restored", old_nodes - new_nodes);
  view.dead_nodes |= newly_dead_nodes;
  view.bypassed_nodes = bypasses.nodes - view.dead_nodes;
  view.is_flat = bypasses.is_flat;
  if (joins) {
    const NodeIndex first_new_node = context_.get_node_count();
    adopt_joins(view.joins = *joins);
    // Their silence counts from here.
    state_.answers.raise_nodes(IndexSet({first_new_node, context_.get_node_count()}),
                               state_.sequence);
  }
  state_.view = view;
  bypass_policy_.record_view();
  prober_.update_tree();
  links_.close_dead_peers();
  callbacks_.on_view(view);
  return true;
}

void RootMembership::adopt_joins(const Joins& joins) {
  check_invariant(context_.adopt_joins(joins), "a root has every promoted node");
  has_remote_nodes_ = !context_.table->are_all_nodes_on_machine_of(kRootNode);
}

void RootMembership::handle_frame(LinkId link, std::optional<NodeIndex> peer, const Frame& frame) {
  if (is_fenced_out_ || (lease_ && lease_->has_expired())) return;
  if (const auto* answer = get_header<wire::MembershipAnswer>(frame)) {
    if (peer) handle_answer(*peer, *answer, frame.payload);
  } else if (const auto* report = get_header<wire::MembershipProbeReport>(frame)) {
    if (peer) handle_probe_report(*peer, *report, frame.payload);
  } else if (const auto message = unpack_header<wire::MembershipRefusalsT>(frame)) {
    for (const wire::PortRefusal& refusal : message->refusals) {
      if (std::max(refusal.node(), refusal.reporter()) >= context_.get_node_count()) continue;
      handle_refusals(IndexSet::from_indexes({refusal.node()}), refusal.reporter());
    }
  } else if (const auto* rejection = get_header<wire::MembershipRejection>(frame)) {
    if (lease_ && rejection->ballot() == state_.get_ballot()) fence_out(FencingReason::kSuperseded);
  } else if (const auto* path = get_header<wire::MembershipPath>(frame)) {
    if (path->ballot() == state_.get_ballot() && prober_.record_path(path->node(), path->relay())) {
      path_throttle_.request_run();
    }
  } else if (const auto* ping = get_header<wire::MembershipPing>(frame)) {
    if (state_.is_view_published()) links_.reject_dead_sender(link, ping->node());
  } else if (const auto* offer = get_header<wire::MembershipLinkOffer>(frame)) {
    links_.adopt_link(link, offer->node());
  } else if (const auto request = unpack_header<wire::MeshDialRequestT>(frame)) {
    if (state_.is_view_published()) callbacks_.on_dial_request(*request);
  }
}

void RootMembership::handle_refusals(const IndexSet& nodes, NodeIndex reporter) {
  const IndexSet live_nodes = nodes - context_.view.dead_nodes;
  if (is_fenced_out_ || live_nodes.empty()) return;
  const bool had_pending_check = prober_.has_pending_crash_check();
  for (const NodeIndex node : live_nodes.to_vector()) prober_.record_refusal(node, reporter);
  if (had_pending_check && !prober_.has_pending_crash_check()) {
    update_timer_.start({}, [this] { run_update(); });  // kBatchDelay preceded the checks.
  } else {
    schedule_update();
  }
}

void RootMembership::handle_answer(NodeIndex peer, const wire::MembershipAnswer& answer,
                                   const Bytes& payload) {
  const auto answers = SequenceTable::from_wire(answer.answers(), {0, context_.get_node_count()});
  if (peer != answer.node() || !is_current(answer.ballot(), answers)) return;
  prober_.record_answer(peer, answers);
  bypass_policy_.record_rank_failure(answer.rank_failure_sequence());
  // A node that withholds its vote still hears another root, and so do its descendants.
  if (answers.find_sequence(peer) < answer.sequence()) prober_.delay_search();
  record_answers(peer, answers, payload);
}

void RootMembership::handle_probe_report(NodeIndex helper,
                                         const wire::MembershipProbeReport& message,
                                         const Bytes& payload) {
  const auto report = ProbeReport::from_wire(message, context_.get_node_count());
  if (is_current(message.ballot(), report.answers)) {
    prober_.record_report(helper, report);
    bypass_policy_.record_rank_failure(report.rank_failure_sequence);
    if (!report.responding_nodes.empty()) record_answers(helper, report.answers, payload);
  }
  handle_refusals(report.refusing_nodes, helper);
}

bool RootMembership::is_current(Ballot ballot, const SequenceTable& answers) const {
  return ballot == state_.get_ballot() && answers.find_nodes_since(state_.sequence + 1).empty();
}

// An outage of the network spares the nodes on the root's machine.
void RootMembership::record_search_progress(NodeIndex sender, const SequenceTable& answers) {
  const NodeTable& table = *context_.table;
  if (!has_remote_nodes_ || table.get_machine_index(sender) != table.get_machine_index(kRootNode)) {
    search_progress_.record_answer();
  }
  if (stale_nodes_.empty()) return;
  const IndexSet found_nodes =
      stale_nodes_ & answers.find_nodes_since(state_.get_cutoff(kBypassTimeout));
  if (const auto sequence = state_.answers.find_common_sequence(found_nodes, found_nodes.size())) {
    search_progress_.record_found_node(get_round(*sequence));
    overload_detector_.record_return(get_round(*sequence), get_round(state_.sequence));
  }
}

void RootMembership::record_answers(NodeIndex sender, const SequenceTable& answers,
                                    const Bytes& accepted_heartbeat) {
  record_search_progress(sender, answers);
  const IndexSet raised_nodes = state_.answers.merge_table(answers);
  if (election_) {
    count_votes(accepted_heartbeat);
    return;
  }
  newest_answered_sequence_ = std::max(newest_answered_sequence_, answers.find_max_sequence());
  if (lease_) record_returns(raised_nodes);
  if (!(raised_nodes & stale_nodes_).empty()) {
    stale_nodes_ = stale_nodes_ - raised_nodes;
    end_outage();
  }
  if (lease_) commit_heartbeats();
  if (can_propose_joins()) update_timer_.start({}, [this] { run_update(); });
  // kBatchDelay only waits for further answers, and the next outage may begin before it ends.
  if (is_urgent_heartbeat_due() && state_.answers.find_nodes_since(state_.sequence)
                                       .contains(context_.get_live_nodes() - stale_nodes_)) {
    send_extra_heartbeat();
  }
}

void RootMembership::record_returns(const IndexSet& raised_nodes) {
  const IndexSet nodes = raised_nodes & overdue_nodes_;
  if (nodes.empty()) return;
  return_sequences_.raise_nodes(nodes, sent_sequence_ + 1);
  // A node that reads old heartbeats returns in several steps.
  overdue_nodes_ =
      overdue_nodes_ - state_.answers.find_nodes_since(state_.get_cutoff(kRootTimeout));
}

void RootMembership::count_votes(const Bytes& accepted_heartbeat) {
  if (!election_->count_votes(accepted_heartbeat)) {
    if (election_->is_outdated()) fence_out(FencingReason::kSuperseded);
    return;
  }
  prober_.reset_answers();
  if (state_.phase == Phase::kElected) {
    election_.reset();
    context_.view = state_.view;
    adopt_joins(context_.view.joins);
    crashed_nodes_ = state_.recently_crashed_nodes;
    crash_time_ = context_.get_time();
    search_progress_.start_round(get_round(state_.sequence), /*is_searching=*/false);
    prober_.update_tree();
    update_suspects();
    first_sequence_ = proposal_sequence_ = state_.sequence + 1;
    // The second heartbeat follows the first commit, so it shows only a quorum's answers.
    urgent_heartbeat_count_ = kHeartbeatsPerLease + 2;
    // A whole round passes before this root's first own declaration.
    round_time_ = context_.get_time() + kHeartbeatInterval;
    round_timer_.start(kHeartbeatInterval, [this] { advance_round(); });
  }
  send_extra_heartbeat();
}

// At least half of the voters meet every majority, and a tie goes to the side of the root.
void RootMembership::commit_heartbeats() {
  const IndexSet voters = context_.get_voters();
  const Sequence sequence =
      state_.answers.find_common_sequence(voters, (voters.size() + 1) / 2).value_or(0);
  if (sequence < first_sequence_ || sequence <= state_.committed_sequence) return;
  state_.committed_sequence = sequence;
  lease_->set_deadline(context_.get_time() + kLeaseDuration);
  if (urgent_heartbeat_count_ > 0) schedule_update();
  while (!commit_callbacks_.empty() && commit_callbacks_.begin()->first <= sequence) {
    commit_callbacks_.extract(commit_callbacks_.begin()).mapped()();
  }
  const bool is_first_view = !state_.is_view_published();
  if (!is_first_view && (!state_.has_proposal() || sequence < proposal_sequence_)) {
    return;
  }
  publish_view(is_first_view ? bypass_policy_.inherit_bypasses() : bypass_policy_.get_bypasses(),
               std::exchange(state_.proposed_dead_nodes, {}),
               std::exchange(state_.proposed_joins, {}));
  send_extra_heartbeat();
  schedule_update();
}

void RootMembership::fence_out(FencingReason reason) {
  if (std::exchange(is_fenced_out_, true)) return;
  round_timer_.cancel();
  update_timer_.cancel();
  log_event(context_.scheduler, "fenced_out", {}, "the {} of term {:x} exits: {}",
            election_ ? "candidate" : "root", context_.view.get_term(),
            reason == FencingReason::kLeaseExpired ? "it has reached no quorum"
                                                   : describe_fencing_reason(reason));
  callbacks_.on_fenced_out(reason);
}

}  // namespace banyan
