// Chooses the interval between the transmissions of each link of one lane.
//
// A transmission costs about as much as kilobytes of data, so a saturated node should hold its
// backlog at the source, where it forms large batches, and not in the queues of the network. The
// interval is therefore proportional to the number of active links and to the queueing delay of
// incoming batches: their one-way delay above the link's minimum, which needs no synchronized
// clocks. Without a queue, or with few active links, the interval is zero. The smallest round trip,
// an estimate of the cost of a transmission, limits it on a fast network.
//
// A link that has received a batch sends sooner. Its two ends therefore alternate, and each batch
// carries TCP's acknowledgement of the previous one, which would otherwise be a further segment.
#pragma once

#include <cstdint>
#include <optional>

#include "core/base/scheduler.hpp"
#include "wire/messaging_generated.h"

namespace banyan::messaging {

inline constexpr Duration kMaxSendInterval = std::chrono::milliseconds(200);

// The minimum of samples that grow by 0.5 ms per second of their age, which covers clock drift.
class AgingMinimum {
 public:
  std::optional<Duration> get_value(TimePoint now) const;
  // Returns the new minimum.
  Duration add_sample(Duration sample, TimePoint now);

 private:
  std::optional<Duration> value_at_time_zero_;
};

class LanePacer {
 public:
  struct LinkState {
    AgingMinimum min_delay;  // includes the offset between the two clocks
    TimePoint receive_time;
    Duration peer_interval{};
    TimePoint paced_time;  // advances by one interval per transmission
    TimePoint send_time;
    std::optional<TimePoint> unanswered_time;  // of the first batch received since send_time
    uint64_t active_epoch = 0;
  };

  // The interval that this node uses, and asks its peers to use.
  Duration get_interval(TimePoint now) const;
  // How long `link` must still wait. Zero if it may send.
  Duration get_wait_time(const LinkState& link, TimePoint now) const;

  // Returns what the peer passes to record_received_batch.
  wire::BatchPacing record_sent_batch(LinkState& link, TimePoint now);
  // Ignores a batch whose times no clock can have.
  void record_received_batch(LinkState& link, TimePoint now, const wire::BatchPacing& pacing);

 private:
  Duration get_link_interval(const LinkState& link, TimePoint now) const;
  void count_active_link(LinkState& link, TimePoint now);

  Duration queueing_delay_{};    // a moving average over all links
  Duration sample_sum_{};        // the same before its division
  AgingMinimum min_round_trip_;  // of all links
  // A link is active if it was used in the current epoch or the previous one.
  uint64_t epoch_ = 1;
  TimePoint epoch_start_time_;
  Duration epoch_length_{};
  int64_t active_link_count_ = 0;
  int64_t previous_active_link_count_ = 0;
};

}  // namespace banyan::messaging
