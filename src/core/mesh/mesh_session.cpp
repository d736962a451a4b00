#include "core/mesh/mesh_session.hpp"

#include <algorithm>

#include "wire/messaging_generated.h"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// A receiver acknowledges after this many bytes, or this delay, or together with a frame of its own
// after half of either. A frame counts as at least the receive buffer that it may keep allocated.
constexpr size_t kAcknowledgementBytes = size_t{256} << 10;
constexpr size_t kPiggybackBytes = kAcknowledgementBytes / 2;
// So much payload also joins the next frame, because its sender may retain copies for many peers.
constexpr size_t kPiggybackPayloadBytes = size_t{32} << 10;
constexpr size_t kMinFrameChargeBytes = 4096;
constexpr Duration kAcknowledgementDelay = 400ms;

constexpr Duration kProbeInterval = 1s;
constexpr Duration kSlowProbeInterval = 3s;
constexpr uint32_t kFastProbeRoundCount = 6;
constexpr uint32_t kRelaysPerRound = 2;
// Twice TCP's shortest retransmission timeout.
constexpr Duration kStallTimeout = 400ms;
constexpr Duration kStallPollInterval = 200ms;
// Without an acknowledgement or answer in between. The peer is then probably lost.
constexpr uint32_t kMaxBypassAttemptCount = 2;
// A bypass resends all retained frames through a relay, which copies them and may share the link's
// bottleneck. So it serves deaths and small fences, but not output, messages or a large backlog.
constexpr size_t kMaxBypassBytes = size_t{256} << 10;
constexpr bool can_bypass_stalls(Channel channel) {
  return channel == Channel::kControl || channel == Channel::kBulk;
}
// A handshake that takes longer than any pause may have lost its reply.
constexpr uint32_t kSilentRoundCountBeforeRelay = 4;
// The root probably reaches a peer that it has not declared dead by then. Any earlier, an outage
// would make every node dial the root. Bulk data waits longer, because the root should not carry
// it.
constexpr uint32_t get_silent_round_count_before_root(Channel channel) {
  return channel == Channel::kControl ? 5 : 7;
}

// For a handshake that the transport neither completes nor fails. Longer than any pause.
constexpr Duration kConnectTimeout = 10s;
constexpr Duration kBackoffUnit = 50ms;
constexpr uint32_t kMaxBackoffExponent = 6;
// A peer that refuses connections is usually declared dead before this many failures.
constexpr uint32_t kFailureCountBeforeRelay = 5;

}  // namespace

MeshSession::MeshSession(Scheduler& scheduler, Carrier& carrier, NodeIndex peer, Channel channel)
    : scheduler_(scheduler),
      carrier_(carrier),
      peer_(peer),
      channel_(channel),
      connect_timer_(scheduler),
      backoff_timer_(scheduler),
      probe_timer_(scheduler),
      stall_timer_(scheduler),
      acknowledgement_timer_(scheduler) {
  if (channel == Channel::kForwarded) route_ = {.relay = peer};
}

void MeshSession::send_frame(Frame frame) {
  retained_frames_.push_back(std::move(frame));
  ensure_link();
  transmit_frames();
  if (unacknowledged_bytes_ > 0 && route_ == reply_route_ &&
      (unacknowledged_bytes_ >= kPiggybackBytes ||
       unacknowledged_payload_bytes_ >= kPiggybackPayloadBytes ||
       scheduler_.get_time() >= piggyback_time_)) {
    send_acknowledgement();
  }
  if (!probe_timer_.is_pending()) start_probe_timer();
  if (can_bypass_stalls(channel_) && !stall_timer_.is_pending()) {
    start_stall_timer(kStallTimeout);
  }
}

void MeshSession::copy_retained_payloads(const std::function<bool(const Bytes&)>& is_selected) {
  for (Frame& frame : retained_frames_) {
    if (is_selected(frame.payload)) frame.payload = Bytes::copy_from(frame.payload.get_span());
  }
}

void MeshSession::start_stall_timer(Duration delay) {
  stall_timer_.start(delay, [this] { bypass_stalled_link(); });
}

bool MeshSession::has_costly_backlog() const {
  size_t retained_bytes = 0;
  for (const Frame& frame : retained_frames_) {
    retained_bytes += get_encoded_size(frame);
    // Flow control keeps the backlog of messages small, however many follow.
    if (retained_bytes > kMaxBypassBytes || get_header<wire::PacketBatch>(frame) != nullptr) {
      return true;
    }
  }
  return false;
}

bool MeshSession::is_blocked_by_link() const {
  if (!can_bypass_stalls(channel_) || link_ == 0 || (route_ && !route_->is_direct())) return false;
  if (carrier_.is_link_stalled(draining_link_ != 0 ? draining_link_ : link_)) {
    // A death may be queued behind any control backlog.
    return channel_ == Channel::kControl || !has_costly_backlog();
  }
  // If the reply to a new link's handshake or probe is lost, only the peer's kernel sees the stall.
  const bool has_lost_route = !route_ && route_generation_ > 0 && draining_link_ == 0;
  // The previous relay may still be delivering a large backlog.
  return has_lost_route && !has_costly_backlog();
}

// The transport never fails a lossy link that makes some progress, and such a link can stall at any
// time. So this repeats until all frames are acknowledged.
void MeshSession::bypass_stalled_link() {
  if (is_stopped_ || retained_frames_.empty()) return;
  if (bypass_attempt_count_ == kMaxBypassAttemptCount || !is_blocked_by_link()) {
    start_stall_timer(kStallPollInterval);
    return;
  }
  start_stall_timer(kStallTimeout);
  ++bypass_attempt_count_;
  // The search after the link's failure begins with the same relays, and so opens no further link.
  const uint32_t cursor = relay_cursor_;
  probe_relays(/*includes_root=*/channel_ == Channel::kControl);
  relay_cursor_ = cursor;
}

LinkId MeshSession::ensure_link() {
  if (link_ != 0 || backoff_timer_.is_pending() || is_stopped_ || channel_ == Channel::kForwarded) {
    return link_;
  }
  link_ = carrier_.open_link(*this);
  dial_time_ = scheduler_.get_time();
  connect_timer_.start(kConnectTimeout, [this] { abandon_link(); });
  return link_;
}

void MeshSession::move_to_accepted_link() {
  if (accepted_link_ == 0 || accepted_link_ == link_ || !is_link_connected_ ||
      route_ != MeshRoute{.link = link_} || reply_route_ != MeshRoute{.link = accepted_link_}) {
    return;
  }
  const LinkId previous_link = std::exchange(link_, accepted_link_);
  handle_link_connected();
  if (!route_) draining_link_ = previous_link;
}

void MeshSession::stop() {
  is_stopped_ = true;
  connect_timer_.cancel();
  link_ = 0;
  is_link_connected_ = false;
  route_.reset();
}

void MeshSession::abandon_link() {
  carrier_.abort_link(link_);
  handle_link_closed(link_, CloseReason::kUnreachable);
}

void MeshSession::redial_if_stalled() {
  // If the reply to a handshake is lost, the backoff is the peer's, and this side cannot see it.
  const bool is_handshake_overdue =
      !is_link_connected_ && scheduler_.get_time() - dial_time_ >= kProbeInterval;
  if (link_ != 0 && (is_handshake_overdue || carrier_.is_link_stalled(link_))) abandon_link();
  backoff_timer_.cancel();
  if (!retained_frames_.empty()) ensure_link();
}

void MeshSession::handle_link_connected() {
  connect_timer_.cancel();
  is_link_connected_ = true;
  needs_relay_ = false;
  draining_link_ = 0;
  if (sent_count_ == acknowledged_count_) {
    activate_route({.link = link_});
    return;
  }
  // A probe through the current relay arrives behind the frames that are in flight there.
  send_probe(route_.value_or(MeshRoute{.link = link_}));
  route_.reset();
}

void MeshSession::handle_link_accepted(LinkId link) {
  // The peer opens a link only after it has given up its previous one.
  const LinkId previous_link = std::exchange(accepted_link_, link);
  if (previous_link != 0) carrier_.close_link(previous_link);
  if (is_link_connected_ && link_ != previous_link) return;
  if (link_ != 0 && link_ != previous_link) carrier_.close_link(link_);
  if (route_ && route_->is_direct()) route_.reset();
  link_ = link;
  handle_link_connected();
}

void MeshSession::handle_link_closed(LinkId link, CloseReason reason) {
  if (link == accepted_link_) accepted_link_ = 0;
  if (link == draining_link_) {
    draining_link_ = 0;
    probe_routes();
  }
  if (link != link_) return;
  connect_timer_.cancel();
  link_ = 0;
  is_link_connected_ = false;
  if (route_ && route_->is_direct()) route_.reset();

  const uint32_t exponent = std::min(link_failure_count_++, kMaxBackoffExponent);
  backoff_timer_.start(kBackoffUnit * ((1U << exponent) - 1), [this] {
    if (!retained_frames_.empty()) ensure_link();
  });
  if (needs_relay_) return;
  needs_relay_ =
      reason == CloseReason::kUnreachable || link_failure_count_ >= kFailureCountBeforeRelay;
  if (needs_relay_) probe_routes();
}

void MeshSession::handle_relay_lost(NodeIndex relay) {
  if (route_ != MeshRoute{.relay = relay}) return;
  route_.reset();
  probe_routes();
}

void MeshSession::activate_route(MeshRoute route) {
  route_ = route;
  draining_link_ = 0;
  if (++route_generation_ > 1 && route.is_direct()) {
    carrier_.send_on_route(*this, route,
                           make_frame(wire::MeshResumeT{.sequence = acknowledged_count_}), 0);
  }
  carrier_.count_resent_frames(sent_count_ - acknowledged_count_);
  sent_count_ = acknowledged_count_;
  transmit_frames();
}

void MeshSession::transmit_frames() {
  for (; route_ && sent_count_ < acknowledged_count_ + retained_frames_.size(); ++sent_count_) {
    carrier_.send_on_route(*this, *route_, retained_frames_[sent_count_ - acknowledged_count_],
                           sent_count_);
  }
}

void MeshSession::release_frames(uint64_t received_count) {
  for (; acknowledged_count_ < std::min(received_count, sent_count_); ++acknowledged_count_) {
    retained_frames_.pop_front();
    bypass_attempt_count_ = 0;
    has_progress_ = true;
  }
}

void MeshSession::send_probe(MeshRoute route) {
  const wire::MeshProbeT probe{.route_generation = route_generation_, .sent_count = sent_count_};
  carrier_.send_on_route(*this, route, make_frame(probe), 0);
}

void MeshSession::handle_answer(MeshRoute route, const wire::MeshProbeAnswer& answer) {
  release_frames(answer.received_count());
  bypass_attempt_count_ = 0;
  if (answer.route_generation() != route_generation_) return;
  has_progress_ = true;
  const bool has_loss = acknowledged_count_ < answer.sent_count();
  if (has_loss && !route.is_direct() && route_ && route_->is_direct()) {
    // The peer is running. On a working link the probe has only overtaken the frames.
    if (acknowledged_count_ >= overtaken_count_ && !is_blocked_by_link()) {
      if (acknowledged_count_ < overdue_count_) repeat_overtaking_probe(route);
      return;
    }
    // Suppresses another search, whose probe could make the peer send its data through the root.
    if (channel_ != Channel::kControl) needs_relay_ = true;
    abandon_link();
  }
  // The answer to an earlier probe says nothing about the frames that followed that probe.
  if (has_loss || (!route_ && answer.sent_count() == sent_count_)) {
    activate_route(is_link_connected_ ? MeshRoute{.link = link_} : route);
  }
}

// A peer that resumes from a pause reads its links in any order. So only a probe that is sent after
// the peer has answered shows that the link delays the frames.
void MeshSession::repeat_overtaking_probe(MeshRoute route) {
  overtaken_count_ = overdue_count_;
  ++route_generation_;  // invalidates the answers to all earlier probes
  send_probe(route);
}

void MeshSession::probe_routes() {
  if (is_stopped_ || retained_frames_.empty()) return;
  if (route_ || is_link_connected_) {
    // On a direct link this gives the transport outstanding data, with which it detects a stall.
    send_probe(route_.value_or(MeshRoute{.link = draining_link_ != 0 ? draining_link_ : link_}));
  } else if (needs_relay_ || silent_round_count_ >= kSilentRoundCountBeforeRelay) {
    probe_relays();
  }
  start_probe_timer();
}

void MeshSession::probe_relays(bool includes_root) {
  for (uint32_t count = 0; count < kRelaysPerRound; ++count) {
    const auto relay = carrier_.select_relay(peer_, relay_cursor_);
    if (relay && (includes_root || *relay != kRootNode)) send_probe({.relay = *relay});
  }
  if (const auto relay = carrier_.find_known_relay(peer_)) send_probe({.relay = *relay});
  const bool needs_root = carrier_.has_root_relayed() ||
                          silent_round_count_ >= get_silent_round_count_before_root(channel_);
  if (includes_root && needs_root && peer_ != kRootNode) send_probe({.relay = kRootNode});
}

void MeshSession::request_dials() {
  if (route_ || is_link_connected_ || is_stopped_) return;
  if (link_ != 0 && !carrier_.is_link_stalled(link_)) return;
  carrier_.request_dial(*this, peer_);
  // If the peer cannot dial either, the root relays.
  if (peer_ != kRootNode &&
      silent_round_count_ + 1 >= get_silent_round_count_before_root(channel_)) {
    carrier_.request_dial(*this, kRootNode);
  }
}

void MeshSession::check_for_stall(std::optional<NodeIndex> known_relay) {
  overdue_count_ = std::exchange(checked_count_, acknowledged_count_ + retained_frames_.size());
  if (is_stopped_ || acknowledged_count_ >= overdue_count_) return;
  // A peer whose kernel acknowledges is slow or paused, and further links would only slow it more.
  if (link_ != 0 && (!route_ || route_->is_direct()) && !is_blocked_by_link()) return;
  if (known_relay && known_relay != peer_) send_probe({.relay = *known_relay});
  probe_relays();
}

void MeshSession::start_probe_timer() {
  has_progress_ = false;
  probe_timer_.start(
      silent_round_count_ < kFastProbeRoundCount ? kProbeInterval : kSlowProbeInterval,
      [this] { handle_probe_timeout(); });
}

void MeshSession::handle_probe_timeout() {
  silent_round_count_ = has_progress_ ? 0 : silent_round_count_ + 1;
  if (retained_frames_.empty()) return;
  request_dials();
  if ((route_ && route_->is_direct()) || channel_ == Channel::kForwarded) {
    if (has_progress_) {
      start_probe_timer();
      return;
    }
  } else if (route_ && !has_progress_) {
    send_probe(*route_);  // a relay that is only slow remains a candidate
    route_.reset();
  }
  probe_routes();
}

bool MeshSession::handle_unnumbered_frame(MeshRoute route, const Frame& frame) {
  if (const auto* acknowledgement = get_header<wire::MeshAcknowledgement>(frame)) {
    release_frames(acknowledgement->received_count());
  } else if (const auto* answer = get_header<wire::MeshProbeAnswer>(frame)) {
    handle_answer(route, *answer);
  } else if (const auto* probe = get_header<wire::MeshProbe>(frame)) {
    const wire::MeshProbeAnswerT reply{.route_generation = probe->route_generation(),
                                       .sent_count = probe->sent_count(),
                                       .received_count = received_count_};
    carrier_.send_on_route(*this, route, make_frame(reply), 0);
    // The peer has found that direct links fail, so replies need not wait to find that out again.
    if (!route.is_direct() && !route_ && !is_link_connected_ &&
        sent_count_ == acknowledged_count_) {
      needs_relay_ = true;
      activate_route(route);
    }
  } else {
    return false;
  }
  return true;
}

bool MeshSession::accept_frame(MeshRoute route, const Frame& frame, uint64_t sequence) {
  if (sequence != received_count_) return false;
  ++received_count_;
  reply_route_ = route;
  unacknowledged_bytes_ += std::max(get_encoded_size(frame), kMinFrameChargeBytes);
  unacknowledged_payload_bytes_ += frame.payload.size();
  if (unacknowledged_bytes_ >= kAcknowledgementBytes) {
    send_acknowledgement();
  } else if (!acknowledgement_timer_.is_pending()) {
    piggyback_time_ = scheduler_.get_time() + kAcknowledgementDelay / 2;
    acknowledgement_timer_.start(kAcknowledgementDelay, [this] { send_acknowledgement(); });
  }
  return true;
}

void MeshSession::flush_acknowledgement(LinkId link) {
  if (reply_route_ == MeshRoute{.link = link}) send_acknowledgement();
}

void MeshSession::send_acknowledgement() {
  if (std::exchange(unacknowledged_bytes_, 0) == 0) return;
  unacknowledged_payload_bytes_ = 0;
  acknowledgement_timer_.cancel();
  carrier_.send_on_route(*this, reply_route_,
                         make_frame(wire::MeshAcknowledgementT{.received_count = received_count_}),
                         0);
}

}  // namespace banyan
