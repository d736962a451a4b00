#include "core/messaging/lane_pacer.hpp"

#include <gtest/gtest.h>

#include <array>
#include <vector>

namespace banyan::messaging {
namespace {

using namespace std::chrono_literals;

// Each peer's clock has another offset. The first batch of each link meets no queue.
struct PacedNode {
  explicit PacedNode(size_t link_count, Duration min_round_trip = 2ms)
      : links(link_count), round_trip(min_round_trip) {
    receive_batches(1, {});
  }

  void receive_batches(int round_count, Duration queueing_delay) {
    for (int round = 0; round < round_count; ++round) {
      now += 500us;
      Duration clock_offset = -5h;
      for (LanePacer::LinkState& link : links) {
        clock_offset += 1h;
        const Duration send_time = now.time_since_epoch() + clock_offset - queueing_delay;
        pacer.record_received_batch(link, now,
                                    {send_time / 1us, (clock_offset + round_trip) / 1us, 0, true});
      }
    }
  }

  // Returns the number of batches.
  int send_until_held() {
    int batch_count = 0;
    for (; batch_count < 100 && get_wait_time() == 0us; ++batch_count) {
      pacer.record_sent_batch(links[0], now);
    }
    return batch_count;
  }

  Duration get_interval() const { return pacer.get_interval(now); }
  Duration get_wait_time() const { return pacer.get_wait_time(links[0], now); }

  LanePacer pacer;
  std::vector<LanePacer::LinkState> links;
  Duration round_trip;
  TimePoint now{24h};
};

// Two pacers with 16 links between them, each with a one-way delay of 1 ms.
struct PacedPair {
  struct End {
    LanePacer pacer;
    std::array<LanePacer::LinkState, 16> links;
    Duration clock_offset{};
  };

  PacedPair() { exchange_batches(10, {}); }

  // Each end sends one batch per link and millisecond.
  void exchange_batches(int round_count, Duration queueing_delay) {
    for (int round = 0; round < round_count; ++round) {
      now += 1ms;
      send_batches(ends[0], ends[1], queueing_delay);
      send_batches(ends[1], ends[0], queueing_delay);
    }
  }

  void send_batches(End& sender, End& receiver, Duration queueing_delay) const {
    for (size_t index = 0; index < sender.links.size(); ++index) {
      const wire::BatchPacing pacing =
          sender.pacer.record_sent_batch(sender.links[index], now + sender.clock_offset);
      const Duration send_time = pacing.send_time_us() * 1us - 1ms - queueing_delay;
      receiver.pacer.record_received_batch(
          receiver.links[index], now + receiver.clock_offset,
          {send_time / 1us, pacing.min_delay_us(), pacing.interval_us(), pacing.has_min_delay()});
    }
  }

  Duration get_interval(const End& end) const {
    return end.pacer.get_interval(now + end.clock_offset);
  }

  std::array<End, 2> ends;
  TimePoint now{24h};
};

TEST(LanePacer, NothingWaitsWithoutAQueueOrWithTwoLinks) {
  PacedNode unloaded_node(64);
  unloaded_node.receive_batches(100, {});
  EXPECT_EQ(unloaded_node.send_until_held(), 100);
  PacedNode relay(2);
  relay.receive_batches(100, 20ms);
  EXPECT_EQ(relay.send_until_held(), 100);
}

TEST(LanePacer, IntervalGrowsWithLinksAndDelayUpToTheMaximum) {
  const auto measure_interval = [](size_t link_count, Duration queueing_delay) {
    PacedNode node(link_count);
    node.receive_batches(100, queueing_delay);
    return node.get_interval();
  };
  EXPECT_GT(measure_interval(16, 1ms), 1ms);
  EXPECT_GT(measure_interval(16, 4ms), 3 * measure_interval(16, 1ms));
  EXPECT_GT(measure_interval(64, 1ms), 3 * measure_interval(16, 1ms));
  EXPECT_EQ(measure_interval(64, 3s), kMaxSendInterval);
}

TEST(LanePacer, FastNetworkLimitsTheInterval) {
  PacedNode node(64, 30us);
  node.receive_batches(10, 50ms);
  EXPECT_GT(node.get_interval(), 1ms);
  EXPECT_LT(node.get_interval(), 15ms);
}

TEST(LanePacer, PacingEndsWithTheTraffic) {
  PacedNode node(64);
  node.receive_batches(100, 50ms);
  EXPECT_LT(node.send_until_held(), 5);
  node.now += 1s;
  EXPECT_EQ(node.send_until_held(), 100);
}

TEST(LanePacer, AnswerPrecedesTheDelayedAcknowledgementOfTcp) {
  PacedNode node(64);
  node.receive_batches(100, 50ms);
  node.send_until_held();
  node.now += 50ms;
  EXPECT_GT(node.get_wait_time(), 100ms);
  node.receive_batches(1, 50ms);
  EXPECT_GT(node.get_wait_time(), 0ms);
  EXPECT_LT(node.get_wait_time(), 40ms);
}

TEST(LanePacer, SaturatedPeerPacesAnIdleNodeUntilItsIntervalExpires) {
  PacedNode node(1);
  node.pacer.record_received_batch(node.links[0], node.now,
                                   {node.now.time_since_epoch() / 1us, 0, 20000, false});
  node.send_until_held();
  EXPECT_EQ(node.get_wait_time(), 20ms);
  node.now += 100ms;
  EXPECT_EQ(node.send_until_held(), 100);
}

TEST(LanePacer, ClockDriftIsNoQueue) {
  PacedNode node(16);
  for (int step = 0; step < 1000; ++step) node.receive_batches(20, step * 2us);  // 200 ppm
  EXPECT_EQ(node.get_interval(), 0us);
}

TEST(LanePacer, TimesOutOfRangeAreIgnored) {
  PacedNode node(16);
  node.receive_batches(100, 4ms);
  const Duration expected_interval = node.get_interval();
  for (const int64_t time_us : {INT64_MIN, INT64_MIN / 2, INT64_MAX / 2, INT64_MAX}) {
    node.pacer.record_received_batch(node.links[0], node.now, {time_us, 0, 0, true});
    node.pacer.record_received_batch(node.links[1], node.now, {0, time_us, 0, true});
    EXPECT_EQ(node.get_interval(), expected_interval) << "time_us = " << time_us;
  }
}

TEST(LanePacer, LargestValidDelayGivesTheMaximumInterval) {
  constexpr Duration kDelay{int64_t{1} << 51};
  PacedNode node(16384, kDelay);
  node.receive_batches(1, kDelay);
  EXPECT_EQ(node.get_interval(), kMaxSendInterval);
}

// The monotonic clock of a suspended or migrated machine steps relative to its peers' clocks.
TEST(LanePacer, ClockStepIsNoQueueAndLeavesQueuesDetectable) {
  for (const Duration step : std::array<Duration, 3>{5ms, 3s, 1h}) {
    SCOPED_TRACE(testing::Message() << "step of " << step / 1us << " us");
    PacedPair pair;
    pair.ends[0].clock_offset += step;
    pair.exchange_batches(50, {});
    for (const auto& end : pair.ends) EXPECT_EQ(pair.get_interval(end), 0us);
    pair.exchange_batches(50, 4ms);
    for (const auto& end : pair.ends) {
      EXPECT_NEAR(pair.get_interval(end) / 1ms, 28, 2);  // 14 paced links, half of the delay each
    }
  }
}

}  // namespace
}  // namespace banyan::messaging
