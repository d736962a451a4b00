#include "core/membership/coordinator.hpp"

#include <algorithm>

#include "core/membership/timing.hpp"

namespace banyan::membership {
namespace {

constexpr size_t kMaxProberCandidates = 16;
// An evaluation that is later than this shows that the root was stalled.
constexpr Duration kStallThreshold = milliseconds(250);
constexpr Duration kRepeatedRoundDelay = milliseconds(60);
// During fast rounds the root watches this many evenly spread nodes directly, if the TakeoverGuard
// needs them. One that survives the root's loss spares the others kIndirectTakeoverDelay.
constexpr uint32_t kDirectPeerCount = 64;

}  // namespace

Coordinator::Coordinator(const Context& context, Watcher& watcher,
                         std::function<void(const View&)> publish_view,
                         std::function<void()> on_lease_expired,
                         const std::optional<wire::CandidacyT>& candidacy)
    : context_(context),
      watcher_(watcher),
      publish_view_(std::move(publish_view)),
      bypass_policy_(context),
      takeover_guard_(/*is_first_root=*/!candidacy),
      start_time_(context.get_time()),
      round_timer_(context.scheduler),
      evaluation_timer_(context.scheduler),
      startup_timer_(context.scheduler) {
  if (context.table->is_resident()) {
    const auto publish_deaths = [this](const IndexSet& dead_nodes) {
      const bool is_first_view = context_.view.epoch == get_first_epoch(context_.view.get_term());
      if (is_first_view && context_.view.root) urgent_round_count_ = kUrgentRoundCount;
      create_view(dead_nodes, context_.view.bypassed_nodes);
      start_fast_rounds();
      round_timer_.start({}, [this] { start_round(); });
    };
    proposer_.emplace(context, watcher,
                      Proposer::Callbacks{publish_deaths, std::move(on_lease_expired)});
  }
  if (candidacy) {
    started_nodes_ = context.get_live_nodes();
    inherit_evidence(*candidacy->handover);
    schedule_evaluation();
  }
  start_round();
}

void Coordinator::end_startup() {
  // The votes that end the startup travel on other links, and may overtake the first reports.
  startup_timer_.start_unless_pending(kHeartbeatInterval, [this] {
    started_nodes_ = context_.get_live_nodes();
    schedule_evaluation();
  });
}

void Coordinator::set_takeover_policy(TakeoverPolicy policy) {
  takeover_guard_.set_policy(policy);
  // Without fast rounds no verdict is due, so the nodes wait for kRootTimeout in any case.
  if (watcher_.get_round_status().has_fast_rounds && !takeover_guard_.is_root_protected() &&
      takeover_guard_.can_protect_root(context_.get_time())) {
    round_timer_.start({}, [this] { start_round(); });
  }
}

IndexSet Coordinator::get_silent_nodes() const {
  IndexSet probed_nodes;
  for (const auto& [prober, targets] : targets_by_prober_) probed_nodes |= targets;
  return probed_nodes & unreached_nodes_;
}

IndexSet Coordinator::get_suspects() const {
  IndexSet suspects = get_silent_nodes();
  // A node that has never answered is not probed during the startup.
  const IndexSet missing_nodes = context_.get_live_nodes() - (started_nodes_ - unreached_nodes_);
  for (const NodeIndex node : missing_nodes.to_vector()) {
    if (!missing_nodes.contains(context_.tree.get_parent(node))) suspects.insert(node);
  }
  return suspects;
}

std::optional<Evidence> Coordinator::collect_evidence() const {
  if (inherited_evidence_) return std::nullopt;
  Evidence evidence;
  for (const NodeIndex node : (unreached_nodes_ - recently_reached_nodes_).to_vector()) {
    const auto suspect = suspects_.find(node);
    if (suspect == suspects_.end()) continue;
    const Duration verdict_delay = deferrals_.get_verdict_delay(node, context_.get_time());
    evidence.groups[{suspect->second.get_failure_duration(), verdict_delay}].insert(node);
  }
  return evidence;
}

void Coordinator::accept_handover(const wire::MembershipHandoverT& handover) {
  inherit_evidence(handover);
  if (handover.lease_age_us <= 0) return;  // the sender has had no lease
  // The sender measured the age after start_time_, so no delay of the frame extends the lease.
  const TimePoint deadline = start_time_ - Duration(handover.lease_age_us) + kLeaseDuration;
  if (deadline > inherited_lease_deadline_) inherited_lease_deadline_ = deadline;
}

void Coordinator::inherit_evidence(const wire::MembershipHandoverT& handover) {
  const TimePoint now = context_.get_time();
  const TimePoint evidence_time = now - Duration(handover.evidence_age_us);
  const bool is_candidate = proposer_ && !proposer_->is_elected();
  if (handover.evidence && evidence_time > inherited_evidence_time_) {
    inherited_evidence_time_ = evidence_time;
    inherited_nodes_ = {};
    const Evidence& evidence = inherited_evidence_.emplace(Evidence::from_wire(*handover.evidence));
    schedule_evaluation();
    for (const auto& [progress, nodes] : evidence.groups) {
      if (is_candidate) deferrals_.defer_verdicts(nodes, evidence_time + progress.verdict_delay);
      inherited_nodes_ |= nodes;
    }
  }
  if (!is_candidate) return;
  // A root that is cut off issues leases until its reports expire.
  const TimePoint last_lease_time = now - Duration(handover.lease_age_us) + kRoundTimeout;
  deferrals_.defer_verdicts(context_.get_live_nodes() - inherited_nodes_,
                            std::min(last_lease_time, now) + kVerdictDelay);
}

void Coordinator::start_fast_rounds() {
  const TimePoint now = context_.get_time();
  if (std::exchange(fast_rounds_end_time_, now + kFastRoundsDuration) < now) {
    round_timer_.start({}, [this] { start_round(); });
  }
}

bool Coordinator::issue_lease(TimePoint now) {
  watcher_.expire_reports();
  deferrals_.erase_expired(now);
  const IndexSet missing_nodes =
      (started_nodes_ - context_.view.dead_nodes) - survey_nodes().reached_nodes;
  const IndexSet present_nodes = context_.get_live_nodes() - missing_nodes;
  const bool has_new_lease =
      !proposer_ || proposer_->renew_lease(present_nodes - watcher_.find_unconfirmed_peers(),
                                           now + kLeaseDuration);
  if (has_new_lease) {
    lease_deadline_ = now + kLeaseDuration;
    const IndexSet listed_nodes =
        missing_nodes | (proposer_ ? proposer_->get_proposed_dead_nodes() : IndexSet());
    watcher_.set_unreached_nodes(listed_nodes);
    deferrals_.defer_verdicts(present_nodes - listed_nodes, now + kVerdictDelay);
  } else if (!proposer_->is_elected()) {
    // The root may be running, and notice the silence of these nodes one round later.
    deferrals_.defer_verdicts(present_nodes, now + kHeartbeatInterval + kVerdictDelay);
    // A majority meets the quorum of every verdict, so no present node has been declared dead.
    if (inherited_lease_deadline_ && present_nodes.size() > missing_nodes.size() &&
        !watcher_.is_view_outdated()) {
      watcher_.set_unreached_nodes(missing_nodes);
      // A lease of at most kMinFreshLease does not let a daemon answer its ranks.
      lease_deadline_ = std::min(*inherited_lease_deadline_, now + kMinFreshLease);
    }
  }
  return has_new_lease;
}

void Coordinator::start_round() {
  const TimePoint now = context_.get_time();
  const bool has_new_lease = issue_lease(now);
  // After a stall of the root all reports have expired, so this round defers no verdict. The next
  // one follows as soon as the healthy nodes have answered.
  const bool has_expired_reports = std::exchange(round_time_, now) + kRoundTimeout <= now;
  if (has_expired_reports) fast_rounds_end_time_ = now + kFastRoundsDuration;
  const bool is_urgent = urgent_round_count_ > 0;
  const bool is_fast = is_urgent || !has_new_lease || now < fast_rounds_end_time_;
  if (is_urgent && has_new_lease) --urgent_round_count_;
  const Duration interval =
      is_fast ? kFastHeartbeatInterval : takeover_guard_.get_heartbeat_interval();
  const TimePoint due_time = std::exchange(next_round_time_, now + interval);
  if (proposer_) {
    // Before the fast rounds the only peers are the children, which may all have failed.
    const bool is_cut_off =
        watcher_.get_round_status().has_fast_rounds && watcher_.get_responsive_peers().empty();
    if (now > due_time + kStallThreshold || is_cut_off) takeover_guard_.record_outage(now);
    const Duration takeover_delay = takeover_guard_.start_round(now, interval, has_new_lease);
    watcher_.set_round_status(
        {is_fast, is_urgent, takeover_delay, collect_evidence(), proposer_->has_pre_vote()});
    update_watched_nodes();
  }
  watcher_.start_round(watcher_.get_round() + 1, lease_deadline_);
  round_timer_.start(has_expired_reports ? kRepeatedRoundDelay : interval,
                     [this] { start_round(); });
  if (bypass_policy_.is_restore_due()) schedule_evaluation();
}

void Coordinator::record_report(NodeIndex node) {
  if (proposer_) {
    proposer_->schedule_count();
    if (proposer_->has_pre_vote() && !watcher_.get_round_status().has_pre_vote) {
      round_timer_.start({}, [this] { start_round(); });
    }
  }
  if (unreached_nodes_.empty()) return;
  const Reachability& report = *watcher_.find_report(node);
  IndexSet nodes = report.descendants | report.responsive_targets | report.target_descendants;
  nodes.insert(node);
  recently_reached_nodes_ |= nodes & unreached_nodes_;
}

void Coordinator::schedule_evaluation() {
  if (!evaluation_timer_.is_pending()) start_evaluation_timer(kFirstEvaluationDelay);
}

void Coordinator::start_evaluation_timer(Duration delay) {
  evaluation_timer_.start(delay, [this, delay, start_time = context_.get_time()] {
    const Duration elapsed = context_.get_time() - start_time;
    evaluation_time_.active += std::min(elapsed, delay + kStallThreshold);
    if (elapsed <= delay + kStallThreshold) {
      evaluate_reports();
      return;
    }
    // The reports are out of date: read the sockets and poll the probers before any verdict.
    watcher_.poll_probers(targets_by_prober_);
    evaluation_timer_.start(kEvaluationInterval, [this] { evaluate_reports(); });
  });
}

void Coordinator::evaluate_reports() {
  const TimePoint previous_time = std::exchange(evaluation_time_.real, context_.get_time());
  const Survey survey = survey_nodes();
  update_suspects(survey);
  inherit_failures();
  assign_probers(survey);
  if (!unreached_nodes_.empty() && !evaluation_timer_.is_pending()) {
    start_evaluation_timer(kEvaluationInterval);
  }
  record_probe_failures(previous_time);
  update_view(survey);
  send_probe_orders();
}

Coordinator::Survey Coordinator::survey_nodes() {
  const Reachability& own = watcher_.get_reachability();
  Survey survey{.attached_nodes = own.descendants | own.target_descendants,
                .reached_nodes = own.responsive_targets,
                .prober_candidates = watcher_.get_responsive_peers()};
  for (const auto& [prober, targets] : targets_by_prober_) {
    if (const Reachability* report = watcher_.find_report(prober)) {
      survey.attached_nodes |= report->target_descendants;
      survey.reached_nodes |= report->responsive_targets;
    }
  }
  const IndexSet live_nodes = context_.get_live_nodes();
  survey.reached_nodes = (survey.reached_nodes | survey.attached_nodes) & live_nodes;
  survey.refusing_nodes = (own.refusing_nodes & live_nodes) - survey.reached_nodes;
  for (const NodeIndex node : survey.prober_candidates) survey.responsive_probers.insert(node);
  survey.responsive_probers.insert(kRootNode);
  survey.prober_candidates.resize(std::min(survey.prober_candidates.size(), kMaxProberCandidates));
  survey.prober_candidates.push_back(kRootNode);
  return survey;
}

void Coordinator::update_suspects(const Survey& survey) {
  // A node that crashed before its first report never accounts for its subtree.
  if (startup_timer_.is_pending() && !survey.refusing_nodes.empty()) {
    started_nodes_ = context_.get_live_nodes();
  }
  started_nodes_ =
      (started_nodes_ | survey.reached_nodes | survey.refusing_nodes) - context_.view.dead_nodes;
  const IndexSet previously_unreached_nodes =
      std::exchange(unreached_nodes_, started_nodes_ - survey.reached_nodes);
  const IndexSet continuously_unreached_nodes =
      (unreached_nodes_ & previously_unreached_nodes) - std::exchange(recently_reached_nodes_, {});
  std::erase_if(suspects_,
                [&](const auto& entry) { return survey.attached_nodes.contains(entry.first); });
  for (auto& [node, suspect] : suspects_) {
    if (!continuously_unreached_nodes.contains(node)) suspect.record_contact(evaluation_time_);
  }
  for (const NodeIndex node : unreached_nodes_.to_vector()) {
    suspects_.try_emplace(node, evaluation_time_);
  }
}

void Coordinator::assign_probers(const Survey& survey) {
  for (const NodeIndex node : unreached_nodes_.to_vector()) {
    Suspect& suspect = suspects_.at(node);
    if (survey.refusing_nodes.contains(node) && suspect.record_refusal()) {
      start_evaluation_timer(kRefusalEvaluationDelay);
    }
    suspect.assign_probers(context_, node, unreached_nodes_, survey.prober_candidates,
                           survey.responsive_probers, evaluation_time_);
  }
}

void Coordinator::inherit_failures() {
  const auto evidence = std::exchange(inherited_evidence_, std::nullopt);
  if (!evidence) return;
  for (const auto& [progress, nodes] : evidence->groups) {
    for (const NodeIndex node : (nodes & unreached_nodes_).to_vector()) {
      suspects_.at(node).inherit_failures(progress.failure_duration, evaluation_time_);
    }
  }
}

void Coordinator::record_probe_failures(TimePoint min_report_time) {
  for (const auto& [prober, targets] : targets_by_prober_) {
    const Reachability* report = prober == kRootNode
                                     ? &watcher_.get_reachability()
                                     : watcher_.find_report(prober, min_report_time);
    if (report == nullptr) continue;
    for (const NodeIndex node : (report->silent_targets & unreached_nodes_).to_vector()) {
      suspects_.at(node).record_failure(prober, evaluation_time_);
    }
  }
}

IndexSet Coordinator::find_crashed_nodes(const Survey& survey) {
  IndexSet crashed_nodes;
  for (const NodeIndex node : (survey.refusing_nodes & unreached_nodes_).to_vector()) {
    Suspect& suspect = suspects_.at(node);
    suspect.update_refused_probes([&](NodeIndex prober) {
      const Reachability* report =
          prober == kRootNode ? &watcher_.get_reachability() : watcher_.find_report(prober);
      return report != nullptr && report->refusing_targets.contains(node);
    });
    if (suspect.is_proven_crashed(context_, survey.responsive_probers, evaluation_time_)) {
      crashed_nodes.insert(node);
    }
  }
  return crashed_nodes;
}

void Coordinator::update_view(const Survey& survey) {
  const IndexSet crashed_nodes = find_crashed_nodes(survey);
  IndexSet newly_dead_nodes = crashed_nodes;
  IndexSet silent_nodes;
  for (const auto& [node, suspect] : suspects_) {
    if (suspect.has_failed_probes()) silent_nodes.insert(node);
    if (suspect.get_failure_duration() >= kTotalFailureDuration && proposer_) {
      urgent_round_count_ = kUrgentRoundCount;
    }
    if (suspect.is_proven_dead(survey.responsive_probers, evaluation_time_) &&
        deferrals_.get_verdict_delay(node, evaluation_time_.real) == Duration::zero()) {
      newly_dead_nodes.insert(node);
    }
  }
  // The nodes must know of the urgency before the verdict: no candidate suspects a dead node.
  if (urgent_round_count_ > 0 && !watcher_.get_round_status().is_urgent) start_round();
  if (proposer_ && !silent_nodes.empty()) start_fast_rounds();
  if (proposer_ && !proposer_->is_quorum(context_.get_live_nodes() - unreached_nodes_)) return;
  const bool has_verdict =
      !newly_dead_nodes.empty() &&
      (!proposer_ || proposer_->propose_deaths(std::exchange(newly_dead_nodes, {})));
  if (has_verdict && !crashed_nodes.empty()) {
    for (auto& [node, suspect] : suspects_) suspect.record_crash_view();
  }
  const IndexSet bypassed_nodes =
      bypass_policy_.choose_bypassed_nodes(silent_nodes, survey.reached_nodes) -
      context_.view.dead_nodes;
  if (newly_dead_nodes.empty() && bypassed_nodes == context_.view.bypassed_nodes) return;
  if (!newly_dead_nodes.empty()) start_fast_rounds();
  create_view(newly_dead_nodes, bypassed_nodes);
}

void Coordinator::create_view(const IndexSet& newly_dead_nodes, const IndexSet& bypassed_nodes) {
  std::erase_if(suspects_,
                [&](const auto& entry) { return newly_dead_nodes.contains(entry.first); });
  for (auto& [node, suspect] : suspects_) suspect.remove_probers(newly_dead_nodes);
  View view = context_.view;
  ++view.epoch;
  view.dead_nodes |= newly_dead_nodes;
  view.bypassed_nodes = bypassed_nodes - view.dead_nodes;
  publish_view_(view);
}

void Coordinator::send_probe_orders() {
  targets_by_prober_.clear();
  for (const auto& [node, suspect] : suspects_) {
    for (const auto& probe : suspect.get_probes()) targets_by_prober_[probe.prober].insert(node);
  }
  update_watched_nodes();
  watcher_.poll_probers(targets_by_prober_);
}

// Besides its children, the root watches its own targets, every prober and the direct peers.
void Coordinator::update_watched_nodes() {
  IndexSet watched_nodes;
  for (const auto& [prober, targets] : targets_by_prober_) {
    watched_nodes |= prober == kRootNode ? targets : IndexSet::from_indexes({prober});
  }
  if (watcher_.get_round_status().has_fast_rounds && takeover_guard_.needs_direct_peers()) {
    const IndexSet live_nodes = context_.get_live_nodes();
    for (uint32_t index = 0; index < kDirectPeerCount; ++index) {
      const NodeIndex first_node = index * context_.table->get_node_count() / kDirectPeerCount;
      if (const auto node = live_nodes.find_next(first_node)) watched_nodes.insert(*node);
    }
  }
  watcher_.set_probe_targets(std::move(watched_nodes));
}

}  // namespace banyan::membership
