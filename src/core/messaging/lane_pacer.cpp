#include "core/messaging/lane_pacer.hpp"

#include <algorithm>

namespace banyan::messaging {
namespace {

using namespace std::chrono_literals;

// One stream through a relay uses two links.
constexpr int64_t kUnpacedLinkCount = 2;
// The interval grows by this share of the queueing delay for each further active link.
constexpr int64_t kDelayPercentPerLink = 50;
// A link that was idle may send this many further batches at once.
constexpr int64_t kBurstBatchCount = 2;
constexpr int64_t kAverageSampleCount = 32;
// A link's minimum delay rises by the elapsed time divided by this, which covers clock drift.
constexpr int64_t kClockDriftDivisor = 2000;
// Below the 40 ms after which Linux sends a delayed acknowledgement by itself.
constexpr Duration kMaxAnswerDelay = 25ms;
constexpr Duration kMinEpochLength = 1ms;

}  // namespace

Duration LanePacer::get_interval(TimePoint now) const {
  if (now - epoch_start_time_ >= 2 * epoch_length_) return {};
  const int64_t link_count =
      std::max(active_link_count_, previous_active_link_count_) - kUnpacedLinkCount;
  return std::clamp<Duration>(queueing_delay_ * link_count * kDelayPercentPerLink / 100, {},
                              kMaxSendInterval);
}

Duration LanePacer::get_link_interval(const LinkState& link, TimePoint now) const {
  const bool is_peer_interval_recent = now - link.receive_time < 4 * link.peer_interval;
  return std::max(get_interval(now), is_peer_interval_recent ? link.peer_interval : Duration{});
}

Duration LanePacer::get_wait_time(const LinkState& link, TimePoint now) const {
  const Duration interval = get_link_interval(link, now);
  TimePoint due_time = link.paced_time + interval;
  if (link.unanswered_time) {
    const Duration delay = std::min(interval / 4, kMaxAnswerDelay);
    due_time =
        std::min(due_time, std::max(*link.unanswered_time + delay, link.send_time + 2 * delay));
  }
  return std::max(due_time - now, Duration{});
}

void LanePacer::record_sent_batch(LinkState& link, TimePoint now) {
  const Duration interval = get_link_interval(link, now);
  link.send_time = now;
  link.unanswered_time.reset();
  link.paced_time = std::clamp(link.paced_time + interval, now - kBurstBatchCount * interval, now);
  count_active_link(link, now);
}

void LanePacer::record_received_batch(LinkState& link, TimePoint now, TimePoint send_time,
                                      Duration peer_interval) {
  const Duration delay = now - send_time - now.time_since_epoch() / kClockDriftDivisor;
  link.min_delay = std::min(link.min_delay, delay);
  link.receive_time = now;
  if (!link.unanswered_time) link.unanswered_time = now;
  link.peer_interval = std::min(peer_interval, kMaxSendInterval);
  // The limit keeps one lost packet or paused peer from dominating the average.
  const Duration sample = std::min<Duration>(delay - link.min_delay, 4 * queueing_delay_ + 1ms);
  sample_sum_ += sample - queueing_delay_;
  queueing_delay_ = sample_sum_ / kAverageSampleCount;
  count_active_link(link, now);
}

void LanePacer::count_active_link(LinkState& link, TimePoint now) {
  if (const Duration age = now - epoch_start_time_; age >= epoch_length_) {
    previous_active_link_count_ = age < 2 * epoch_length_ ? active_link_count_ : 0;
    active_link_count_ = 0;
    epoch_start_time_ = now;
    ++epoch_;
  }
  if (std::exchange(link.active_epoch, epoch_) != epoch_) ++active_link_count_;
  epoch_length_ = std::max({2 * get_interval(now), 4 * queueing_delay_, kMinEpochLength});
}

}  // namespace banyan::messaging
