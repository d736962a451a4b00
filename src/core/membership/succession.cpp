#include "core/membership/succession.hpp"

#include "core/membership/bypass_policy.hpp"

namespace banyan::membership {
namespace {

constexpr Duration kPingInterval = kCandidacyDelay / 3;
// From the start of a root process until its first heartbeat.
constexpr Duration kRootStartTimeout = milliseconds(800);
// After a blackout, links return at random times within the Dialer's interval between attempts.
constexpr Duration kReconnectDuration = milliseconds(600);

// The 1st, 2nd, 4th, 8th ... element of `nodes`.
std::vector<NodeIndex> select_ping_targets(const std::vector<NodeIndex>& nodes) {
  std::vector<NodeIndex> targets;
  for (uint32_t distance = 1; distance <= nodes.size(); distance *= 2) {
    targets.push_back(nodes[distance - 1]);
  }
  return targets;
}

// Only those on other machines, if there are any.
std::vector<NodeIndex> find_higher_nodes(const Context& context) {
  const auto nodes = (context.get_live_nodes() - IndexSet({0, context.self + 1})).to_vector();
  std::vector<NodeIndex> remote_nodes = nodes;
  std::erase_if(remote_nodes, [&](NodeIndex node) {
    return context.table->get_machine_index(node) == context.table->get_machine_index(context.self);
  });
  return remote_nodes.empty() ? nodes : remote_nodes;
}

// The view's bypassed nodes, and those that this node's candidate would otherwise have to find
// again: the lower nodes have not answered the pings, and the others have failed their probes.
IndexSet find_bypassed_nodes(const Context& context, const Evidence& evidence) {
  const IndexSet live_nodes = context.get_live_nodes();
  IndexSet silent_nodes = live_nodes & IndexSet({0, context.self});
  IndexSet reached_nodes = live_nodes - silent_nodes;
  for (const auto& [progress, nodes] : evidence.groups) {
    if (progress.failure_duration > Duration::zero()) silent_nodes |= nodes & live_nodes;
    reached_nodes = reached_nodes - nodes;
  }
  return context.view.bypassed_nodes |
         (find_blocking_nodes(context.tree, silent_nodes, reached_nodes) & live_nodes);
}

}  // namespace

Succession::Succession(const Context& context, std::function<void()> on_root_lost,
                       std::function<void(const wire::CandidacyT&)> start_root)
    : context_(context),
      on_root_lost_(std::move(on_root_lost)),
      start_root_(std::move(start_root)),
      timer_(context.scheduler) {}

void Succession::record_root_round(const RoundStatus& status) {
  dialer_.reset();
  root_start_deadline_ = TimePoint::max();
  takeover_time_ = context_.get_time() + status.takeover_delay;
  is_urgent_ = status.is_urgent;
  is_root_protected_ = status.is_root_protected();
  has_root_crashed_ = false;
  record_evidence(status);
  const Duration round_timeout = status.has_fast_rounds ? kFastRoundTimeout : kRoundTimeout;
  overdue_time_ = context_.get_time() + round_timeout;
  if (lease_issue_time_) timer_.start(round_timeout, [this] { start_search(kCandidacyDelay); });
}

void Succession::record_candidate_round(const RoundStatus& status) {
  root_start_deadline_ = TimePoint::max();
  contact_time_ = context_.get_time();
  candidacy_time_ = contact_time_ + kFastRoundTimeout + kPingInterval;
  is_deferring_ = true;
  if (!is_root_overdue()) return;
  is_urgent_ = is_urgent_ || status.is_urgent;
  record_evidence(status);
}

void Succession::record_evidence(const RoundStatus& status) {
  if (!status.evidence) return;
  evidence_ = *status.evidence;
  evidence_time_ = context_.get_time();
}

void Succession::record_root_crash() {
  has_root_crashed_ = true;
  if (is_root_overdue()) return;
  const bool is_lowest_node = context_.get_live_nodes().find_next(0) == context_.self;
  // As long as a silent root takes during fast rounds, which gives congested links the most time,
  // but no longer than this root's silence alone would take.
  const Duration remaining_timeout = overdue_time_ - context_.get_time();
  const Duration delay =
      kCandidacyDelay + std::clamp(remaining_timeout, Duration::zero(), kFastRoundTimeout);
  start_search(is_lowest_node ? Duration::zero() : delay);
  on_root_lost_();
}

bool Succession::has_root_timed_out(Duration extra_delay) const {
  return context_.get_time() - kRootTimeout - extra_delay >= lease_issue_time_;
}

bool Succession::has_lost_root(bool is_silence_confirmed) const {
  const Duration extra_delay =
      is_root_protected_ && !is_silence_confirmed ? kIndirectTakeoverDelay : Duration::zero();
  const bool is_silent = context_.get_time() >= takeover_time_ + extra_delay;
  return is_root_overdue() &&
         (has_root_crashed_ || (is_silent && (is_urgent_ || has_root_timed_out())));
}

void Succession::defer_candidacy(Duration delay) {
  candidacy_time_ = std::max(candidacy_time_, context_.get_time() + delay);
}

void Succession::start_search(Duration candidacy_delay) {
  contact_time_ = context_.get_time();
  candidacy_time_ = contact_time_ + candidacy_delay;
  is_deferring_ = false;
  const auto nodes = (IndexSet({0, context_.self}) - context_.view.dead_nodes).to_vector();
  lower_nodes_ = select_ping_targets(std::vector(nodes.rbegin(), nodes.rend()));
  higher_nodes_ = select_ping_targets(find_higher_nodes(context_));
  dialer_ = std::make_unique<Dialer>(context_);
  if (!lower_nodes_.empty()) dialer_->dial_peer(lower_nodes_.front());
  timer_.start(std::min(candidacy_delay, kPingInterval), [this] { continue_search(); });
}

void Succession::continue_search() {
  const TimePoint now = context_.get_time();
  const bool is_unanswered =
      !is_deferring_ || candidacy_time_ <= now + kCandidacyDelay - kPingInterval;
  if (!is_unanswered) dial_start_time_ = now + kPingInterval;
  for (const auto* nodes : {&lower_nodes_, &higher_nodes_}) {
    for (const NodeIndex node : *nodes) {
      if (const auto link = dialer_->find_link(node)) send_ping(*link);
      // TCP's backoff can silence a link long after a blackout has ended.
      if (is_unanswered && (!dialer_->find_link(node) || now > contact_time_ + kFastRoundTimeout)) {
        dialer_->dial_peer(node);
      }
    }
  }
  timer_.start(kPingInterval, [this] { continue_search(); });
  const bool needs_no_answer = lower_nodes_.empty() && (has_root_crashed_ || higher_nodes_.empty());
  const bool is_connected = needs_no_answer || higher_pong_time_ >= now - kCandidacyDelay;
  // A blackout that follows silent ancestors must not start a candidate on every node either.
  const Duration extra_delay = lower_nodes_.empty() ? Duration::zero() : kIndirectTakeoverDelay;
  if (now >= candidacy_time_ && (is_connected || has_root_timed_out(extra_delay))) {
    start_candidate();
  }
  if (has_lost_root(/*is_silence_confirmed=*/true)) on_root_lost_();
}

wire::MembershipHandoverT Succession::make_handover(Duration max_evidence_age) const {
  const TimePoint now = context_.get_time();
  wire::MembershipHandoverT handover;
  handover.lease_age_us = (now - lease_issue_time_.value_or(now)).count();
  handover.evidence_age_us = (now - evidence_time_).count();
  if (now - evidence_time_ <= max_evidence_age) handover.evidence = evidence_.to_wire();
  return handover;
}

void Succession::start_candidate() {
  defer_candidacy(kRootStartTimeout);
  highest_term_ = get_next_term(highest_term_, context_.self);
  const View view{get_first_epoch(highest_term_), context_.view.dead_nodes,
                  find_bypassed_nodes(context_, evidence_)};
  root_start_deadline_ =
      std::min(root_start_deadline_, context_.get_time() + kRootStartTimeout - kCandidacyDelay);
  wire::CandidacyT candidacy;
  candidacy.view =
      std::make_unique<wire::MembershipViewT>(encode_view<wire::MembershipViewT>(view));
  candidacy.handover = std::make_unique<wire::MembershipHandoverT>(make_handover(kLeaseDuration));
  if (start_root_) start_root_(candidacy);
}

void Succession::send_ping(LinkId link) const {
  context_.transport.send_frame(link, make_frame(wire::MembershipPingT{.node = context_.self}));
}

void Succession::handle_connected(LinkId link) {
  if (!dialer_ || !dialer_->find_peer(link)) return;
  dialer_->handle_connected(link);
  send_ping(link);
}

void Succession::handle_closed(LinkId link, CloseReason reason) {
  if (dialer_ && dialer_->find_peer(link)) dialer_->handle_closed(link, reason);
}

void Succession::handle_pong(LinkId link) {
  const auto node = dialer_ ? dialer_->find_peer(link) : std::nullopt;
  if (!node) return;
  dialer_->confirm_link(*node);
  const TimePoint now = context_.get_time();
  // If an answer took this long, those of the lower nodes may still follow.
  const Duration silence = now - std::max(std::exchange(contact_time_, now), dial_start_time_);
  if (!lower_nodes_.empty() && silence > 2 * kPingInterval) {
    defer_candidacy(std::min(silence, kReconnectDuration));
  }
  if (*node < context_.self) {
    is_deferring_ = true;
    defer_candidacy(kCandidacyDelay);
  } else {
    higher_pong_time_ = now;
  }
}

}  // namespace banyan::membership
