#include "core/stream/slow_peer_detector.hpp"

#include <algorithm>

namespace banyan {
namespace {

using namespace std::chrono_literals;

// A latency is excessive above this multiple of the peers' median, plus a scheduling delay.
constexpr int kLatencyFactor = 2;
constexpr Duration kLatencyMargin = 2ms;
// About the time of a first contact on a loaded machine.
constexpr Duration kLinkCost = 50ms;
// A single pause or handshake makes no peer slow.
constexpr Duration kMaxExcessPerReply = kLinkCost * 2 / 5;
// Bounds the load that moves to other holders.
constexpr size_t kPeersPerSlowPeer = 4;
constexpr Duration kAvoidanceDuration = 2s;

}  // namespace

void SlowPeerDetector::record_request(NodeIndex peer) {
  std::optional<TimePoint>& request_time = peers_[peer].request_time;
  if (!request_time) request_time = scheduler_.get_time();
}

void SlowPeerDetector::record_reply(NodeIndex peer) {
  const auto entry = peers_.find(peer);
  if (entry == peers_.end()) return;
  Peer& state = entry->second;
  const std::optional<TimePoint> request_time = std::exchange(state.request_time, std::nullopt);
  if (!request_time) return;
  const Duration latency = scheduler_.get_time() - *request_time;
  state.last_latency = latency;
  if (latency <= kLatencyMargin && state.excess_latency == Duration::zero()) return;

  latencies_.clear();
  for (const auto& [node, other] : peers_) {
    if (other.last_latency) latencies_.push_back(*other.last_latency);
  }
  const auto median = latencies_.begin() + std::ssize(latencies_) / 2;
  std::ranges::nth_element(latencies_, median);
  const Duration excess = latency - kLatencyFactor * *median - kLatencyMargin;
  state.excess_latency = std::clamp(state.excess_latency + std::min(excess, kMaxExcessPerReply),
                                    Duration::zero(), kLinkCost);
  if (state.excess_latency < kLinkCost ||
      slow_peers_.size() >= latencies_.size() / kPeersPerSlowPeer) {
    return;
  }
  // The excess stays, so a peer that is still slow after the expiry is avoided at its next reply.
  slow_peers_.insert(peer);
  expiry_timer_.start_unless_pending(kAvoidanceDuration, [this] { slow_peers_ = {}; });
}

}  // namespace banyan
