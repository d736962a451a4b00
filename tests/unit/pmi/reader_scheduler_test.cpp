#include "pmi/pmi1/reader_scheduler.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "support/simulated_scheduler.hpp"

namespace banyan::pmi {
namespace {

using RequestKind = ReaderScheduler::RequestKind;
constexpr uint32_t kQuantum = ReaderScheduler::kQuantumGetCount;
constexpr Duration kStep = std::chrono::microseconds(100);

class ReaderSchedulerTest : public testing::Test, private ReaderScheduler::Host {
 protected:
  struct Client {
    uint32_t remaining_get_count = 0;
    uint32_t polled_get_count = 0;
    TimePoint request_time;
    bool is_watched = true;
    std::optional<size_t> notification_index;  // in served_ranks_
  };

  void start_clients(size_t max_active_count, uint32_t client_count, uint32_t get_count) {
    reader_scheduler_.emplace(scheduler_, static_cast<Host&>(*this), max_active_count);
    clients_.assign(client_count, {.remaining_get_count = get_count});
  }

  void run_for(Duration duration) {
    for (Duration time{}; time < duration; time += kStep) {
      for (Rank rank = 0; rank < clients_.size(); ++rank) {
        Client& client = clients_[rank];
        if (!client.is_watched || !has_request(client)) continue;
        client.is_watched = false;
        client.notification_index = served_ranks_.size();
        reader_scheduler_->handle_request(rank);
      }
      scheduler_.run_for(kStep);
    }
  }

  uint32_t count_remaining_gets() const {
    uint32_t count = 0;
    for (const Client& client : clients_) count += client.remaining_get_count;
    return count;
  }

  std::vector<Client> clients_;
  std::vector<Rank> served_ranks_;
  size_t max_overtaking_count_ = 0;  // gets that were served while one request waited
  Duration request_delay_{};         // after each response
  RequestKind get_kind_ = RequestKind::kAnsweredGet;

 private:
  bool has_request(const Client& client) const {
    return client.remaining_get_count > 0 && client.request_time <= scheduler_.get_time();
  }

  RequestKind serve_request(Rank rank) override {
    Client& client = clients_[rank];
    EXPECT_FALSE(client.is_watched);
    if (!has_request(client)) return RequestKind::kNone;
    --client.remaining_get_count;
    if (const auto index = std::exchange(client.notification_index, std::nullopt)) {
      max_overtaking_count_ = std::max(max_overtaking_count_, served_ranks_.size() - *index);
    } else {
      ++client.polled_get_count;
    }
    client.request_time = scheduler_.get_time() + request_delay_;
    served_ranks_.push_back(rank);
    return get_kind_;
  }

  void wait_for_request(Rank rank) override {
    EXPECT_FALSE(std::exchange(clients_[rank].is_watched, true));
  }

  test::SimulatedScheduler scheduler_;
  std::optional<ReaderScheduler> reader_scheduler_;
};

TEST_F(ReaderSchedulerTest, ServesFewRanksAtATimeInRoundRobinOrder) {
  constexpr uint32_t kClientCount = 64;
  start_clients(/*max_active_count=*/4, kClientCount, 10 * kQuantum);
  run_for(std::chrono::seconds(1));
  ASSERT_EQ(count_remaining_gets(), 0);
  EXPECT_LE(max_overtaking_count_, (kClientCount - 1) * kQuantum);
  for (auto rank = served_ranks_.begin(); rank != served_ranks_.end(); ++rank) {
    // A window can span the end of one quantum and the start of the next.
    if (rank - served_ranks_.begin() < (kClientCount + 1) * kQuantum) continue;
    ASSERT_LE(std::set(rank - kQuantum, rank).size(), 8);
  }
  EXPECT_GT(clients_[0].polled_get_count, 0);
}

TEST_F(ReaderSchedulerTest, NeitherDelaysNorPollsWithoutALimit) {
  start_clients(/*max_active_count=*/SIZE_MAX, 16, 400);
  run_for(400 * kStep);
  EXPECT_EQ(count_remaining_gets(), 0);
  for (const Client& client : clients_) EXPECT_EQ(client.polled_get_count, 0);
}

TEST_F(ReaderSchedulerTest, RanksThatStopReadingDelayTheOthersOnce) {
  start_clients(/*max_active_count=*/4, 64, kQuantum + 2);
  run_for((kQuantum + 4) * kStep + 2 * ReaderScheduler::kCheckInterval);
  EXPECT_EQ(count_remaining_gets(), 0);
}

TEST_F(ReaderSchedulerTest, SlowRanksReadConcurrently) {
  request_delay_ = std::chrono::milliseconds(10);
  start_clients(/*max_active_count=*/4, 64, 4 * kQuantum);
  run_for(5 * kQuantum * request_delay_);
  EXPECT_EQ(count_remaining_gets(), 0);
}

TEST_F(ReaderSchedulerTest, DeferredGetsOverlap) {
  get_kind_ = RequestKind::kDeferredGet;
  start_clients(/*max_active_count=*/4, 64, 4 * kQuantum);
  run_for(4 * kQuantum * kStep);
  EXPECT_EQ(count_remaining_gets(), 0);
}

}  // namespace
}  // namespace banyan::pmi
