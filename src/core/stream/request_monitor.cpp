#include "core/stream/request_monitor.hpp"

#include <algorithm>

namespace banyan {
namespace {

// Above the scheduling delays of a busy machine, because a hedge may open further links.
constexpr Duration kMinTimeout = std::chrono::milliseconds(100);
// A silent peer on this machine is far more often short of a CPU than paused, and a hedge would add
// to that load. This applies until the first suspicion.
constexpr Duration kMinLocalTimeout = 3 * kMinTimeout;
// Only measured latencies and suspicions raise the timeout above this.
constexpr Duration kMaxEstimatedTimeout = 2 * kMinTimeout;
constexpr int kMaxBackoffExponent = 5;
constexpr Duration kMaxBackoffTimeout = kMinTimeout * (1 << kMaxBackoffExponent);
constexpr int kLatenciesPerTimeout = 4;
// The mean follows the first samples faster, because a node may have only a few requests in all.
constexpr int kMinLatencySampleCount = 4;
constexpr int kMaxLatencySampleCount = 32;
constexpr uint32_t kChecksPerTimeout = 4;

}  // namespace

void RequestMonitor::set_initial_timeout(Duration timeout) {
  mean_latency_ =
      std::max(mean_latency_, std::min(timeout, kMaxEstimatedTimeout) / kLatenciesPerTimeout);
}

RequestMonitor::Request RequestMonitor::start_request(NodeIndex peer, bool is_local) {
  has_only_local_peers_ &= is_local;
  if (Peer& state = peers_[peer]; state.request_count++ == 0) state.silent_check_count = 0;
  ++request_count_;
  schedule_check();
  return {peer, scheduler_.get_time(), checked_time_};
}

void RequestMonitor::cancel_request(const Request& request) {
  --peers_[request.peer].request_count;
  --request_count_;
}

void RequestMonitor::complete_request(const Request& request) {
  cancel_request(request);
  const Duration latency = std::min(scheduler_.get_time() - request.send_time,
                                    checked_time_ - request.checked_time + get_check_interval());
  latency_sample_count_ =
      std::clamp(latency_sample_count_ + 1, kMinLatencySampleCount, kMaxLatencySampleCount);
  mean_latency_ += (latency - mean_latency_) /
                   (latency > mean_latency_ ? latency_sample_count_ : kMaxLatencySampleCount);
}

void RequestMonitor::record_answer(NodeIndex peer) {
  Peer& state = peers_[peer];
  state.silent_check_count = 0;
  state.answer_time = checked_time_;
  unanswered_suspicion_count_ = 0;
  if (!suspects_.contains(peer)) return;
  suspects_.erase(peer);
  // The peer may only be slow, and the requests that would have shown that were cancelled.
  const Duration timeout = std::min(2 * state.suspicion_timeout, kMaxBackoffTimeout);
  mean_latency_ = std::max(mean_latency_, timeout / kLatenciesPerTimeout);
}

Duration RequestMonitor::get_check_interval() const {
  const Duration min_timeout =
      has_only_local_peers_ && suspects_.empty() ? kMinLocalTimeout : kMinTimeout;
  const Duration timeout = std::max(min_timeout, kLatenciesPerTimeout * mean_latency_);
  const int exponent = std::clamp(unanswered_suspicion_count_ - 1, 0, kMaxBackoffExponent);
  return std::max(timeout, std::min(timeout * (1 << exponent), kMaxBackoffTimeout)) /
         kChecksPerTimeout;
}

void RequestMonitor::schedule_check() {
  if (timer_.is_pending()) return;
  checked_time_ += get_check_interval();
  timer_.start(get_check_interval(), [this] { check_peers(); });
}

void RequestMonitor::check_peers() {
  const Duration timeout = kChecksPerTimeout * get_check_interval();
  bool has_new_suspect = false;
  for (auto& [node, peer] : peers_) {
    if (peer.request_count == 0 || suspects_.contains(node)) continue;
    schedule_check();
    if (++peer.silent_check_count <= kChecksPerTimeout) continue;
    suspects_.insert(node);
    peer.suspicion_timeout = timeout;
    has_new_suspect = true;
  }
  if (!has_new_suspect) return;
  responsive_count_ = std::ranges::count_if(peers_, [&](const auto& entry) {
    const auto& [node, peer] = entry;
    return peer.answer_time && checked_time_ - *peer.answer_time <= 2 * timeout &&
           !suspects_.contains(node);
  });
  ++unanswered_suspicion_count_;
  on_suspicion_();
}

}  // namespace banyan
