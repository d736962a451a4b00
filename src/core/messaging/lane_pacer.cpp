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
constexpr int64_t kMaxRoundTripsPerLink = 3;
// An answer waits at most the queueing delay, clamped to this range. The maximum is below the 40 ms
// after which Linux sends a delayed acknowledgement by itself.
constexpr Duration kMinAnswerDelayLimit = 6ms;
constexpr Duration kMaxAnswerDelayLimit = 30ms;
constexpr Duration kMinEpochLength = 1ms;
// 142 years. No sum or product of times below it overflows.
constexpr int64_t kMaxPeerTimeUs = int64_t{1} << 52;

bool is_valid_time(int64_t time_us) {
  return -kMaxPeerTimeUs <= time_us && time_us <= kMaxPeerTimeUs;
}

Duration get_max_drift(TimePoint now) { return now.time_since_epoch() / 2000; }

}  // namespace

std::optional<Duration> AgingMinimum::get_value(TimePoint now) const {
  if (!value_at_time_zero_) return std::nullopt;
  return *value_at_time_zero_ + get_max_drift(now);
}

Duration AgingMinimum::add_sample(Duration sample, TimePoint now) {
  const Duration minimum = std::min(sample, get_value(now).value_or(sample));
  value_at_time_zero_ = minimum - get_max_drift(now);
  return minimum;
}

Duration LanePacer::get_interval(TimePoint now) const {
  if (now - epoch_start_time_ >= 2 * epoch_length_) return {};
  const int64_t link_count =
      std::max(active_link_count_, previous_active_link_count_) - kUnpacedLinkCount;
  const Duration time_per_link =
      std::min({queueing_delay_ * kDelayPercentPerLink / 100,
                kMaxRoundTripsPerLink * min_round_trip_.get_value(now).value_or(kMaxSendInterval),
                kMaxSendInterval});
  return std::clamp<Duration>(link_count * time_per_link, {}, kMaxSendInterval);
}

Duration LanePacer::get_link_interval(const LinkState& link, TimePoint now) const {
  const bool is_peer_interval_recent = now - link.receive_time < 4 * link.peer_interval;
  return std::max(get_interval(now), is_peer_interval_recent ? link.peer_interval : Duration{});
}

Duration LanePacer::get_wait_time(const LinkState& link, TimePoint now) const {
  const Duration interval = get_link_interval(link, now);
  TimePoint due_time = link.paced_time + interval;
  if (link.unanswered_time) {
    const Duration delay = std::min(
        interval / 4, std::clamp(queueing_delay_, kMinAnswerDelayLimit, kMaxAnswerDelayLimit));
    due_time =
        std::min(due_time, std::max(*link.unanswered_time + delay, link.send_time + 2 * delay));
  }
  return std::max(due_time - now, Duration{});
}

wire::BatchPacing LanePacer::record_sent_batch(LinkState& link, TimePoint now) {
  const Duration interval = get_link_interval(link, now);
  link.send_time = now;
  link.unanswered_time.reset();
  link.paced_time = std::clamp(link.paced_time + interval, now - kBurstBatchCount * interval, now);
  count_active_link(link, now);
  const auto min_delay = link.min_delay.get_value(now);
  return {now.time_since_epoch() / 1us, min_delay.value_or(0us) / 1us,
          static_cast<uint32_t>(get_interval(now) / 1us), min_delay.has_value()};
}

void LanePacer::record_received_batch(LinkState& link, TimePoint now,
                                      const wire::BatchPacing& pacing) {
  if (!is_valid_time(pacing.send_time_us()) || !is_valid_time(pacing.min_delay_us())) return;
  const Duration delay = now.time_since_epoch() - pacing.send_time_us() * 1us;
  Duration min_delay = link.min_delay.add_sample(delay, now);
  if (pacing.has_min_delay()) {
    const Duration round_trip = min_delay + pacing.min_delay_us() * 1us;
    if (round_trip >= 0us) {
      min_round_trip_.add_sample(round_trip, now);
    } else {
      // One clock has stepped, so the minimum of one direction includes an obsolete offset.
      link.min_delay = {};
      min_delay = link.min_delay.add_sample(delay, now);
    }
  }
  link.receive_time = now;
  if (!link.unanswered_time) link.unanswered_time = now;
  link.peer_interval = std::min(pacing.interval_us() * 1us, kMaxSendInterval);
  // The limit keeps one lost packet or paused peer from dominating the average.
  const Duration sample = std::min<Duration>(delay - min_delay, 4 * queueing_delay_ + 1ms);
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
