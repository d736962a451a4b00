#include "core/membership/succession.hpp"

namespace banyan::membership {
namespace {

constexpr Duration kPingInterval = kCandidacyDelay / 4;
// From the start of a root process until its first heartbeat.
constexpr Duration kRootStartTimeout = milliseconds(1000);

}  // namespace

Succession::Succession(const Context& context, std::function<void()> on_root_lost,
                       std::function<void(const wire::CandidacyT&)> start_root)
    : context_(context),
      on_root_lost_(std::move(on_root_lost)),
      start_root_(std::move(start_root)),
      timer_(context.scheduler) {}

void Succession::record_lease(TimePoint issue_time, const RootStatus& status) {
  lease_issue_time_ = issue_time;
  root_status_ = status;
  record_root_round();
}

void Succession::record_root_round() {
  dialer_.reset();
  root_start_deadline_ = TimePoint::max();
  if (!lease_issue_time_) return;
  const Duration lease_timeout = root_status_.has_fast_rounds
                                     ? Duration::zero()
                                     : *lease_issue_time_ + kRootTimeout - context_.get_time();
  timer_.start(std::max(lease_timeout, kFastRootTimeout),
               [this] { start_search(kCandidacyDelay); });
}

void Succession::record_new_root() {
  root_status_.has_fast_rounds = true;
  record_root_round();
}

void Succession::record_candidate_round() {
  root_start_deadline_ = TimePoint::max();
  defer_candidacy(kCandidacyDelay);
}

void Succession::record_root_crash() {
  if (!has_lost_root()) {
    start_search(select_lower_nodes().empty() ? Duration::zero() : kCandidacyDelay);
  }
}

void Succession::defer_candidacy(Duration delay) {
  candidacy_time_ = std::max(candidacy_time_, context_.get_time() + delay);
}

std::vector<NodeIndex> Succession::select_lower_nodes() const {
  const auto lower_nodes = (IndexSet({0, context_.self}) - context_.view.dead_nodes).to_vector();
  std::vector<NodeIndex> nodes;
  for (size_t distance = 1; distance <= lower_nodes.size(); distance *= 2) {
    nodes.push_back(lower_nodes[lower_nodes.size() - distance]);
  }
  return nodes;
}

void Succession::start_search(Duration candidacy_delay) {
  candidacy_time_ = context_.get_time() + candidacy_delay;
  dialer_ = std::make_unique<Dialer>(context_);
  if (const auto nodes = select_lower_nodes(); !nodes.empty()) dialer_->dial_peer(nodes.front());
  timer_.start(std::min(candidacy_delay, kPingInterval), [this] { continue_search(); });
  on_root_lost_();
}

void Succession::continue_search() {
  const TimePoint now = context_.get_time();
  const bool is_unanswered = candidacy_time_ <= now + kCandidacyDelay - kPingInterval;
  std::vector<NodeIndex> nodes = select_lower_nodes();
  // A higher node answers only if this one has been declared dead.
  if (const auto node = context_.get_live_nodes().find_next(context_.self + 1)) {
    nodes.push_back(*node);
  }
  for (const NodeIndex node : nodes) {
    if (const auto link = dialer_->find_link(node)) {
      send_ping(*link);
    } else if (is_unanswered) {
      dialer_->dial_peer(node);
    }
  }
  timer_.start(kPingInterval, [this] { continue_search(); });
  if (now >= candidacy_time_) start_candidate();
}

void Succession::start_candidate() {
  defer_candidacy(kRootStartTimeout);
  highest_term_ = get_next_term(highest_term_, context_.self);
  const View view{get_first_epoch(highest_term_), context_.view.dead_nodes,
                  context_.view.bypassed_nodes};
  const TimePoint now = context_.get_time();
  root_start_deadline_ = std::min(root_start_deadline_, now + kRootStartTimeout - kCandidacyDelay);
  wire::CandidacyT candidacy;
  candidacy.view =
      std::make_unique<wire::MembershipViewT>(encode_view<wire::MembershipViewT>(view));
  candidacy.failing_nodes = root_status_.failing_nodes.to_wire();
  candidacy.lease_age_us = (now - lease_issue_time_.value_or(now)).count();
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

}  // namespace banyan::membership
