// Fences that repeat a set without new data, and so use the node's barrier page.
#include <unistd.h>

#include <chrono>
#include <csignal>
#include <cstring>
#include <future>

#include "rank_abi/barrier_page.hpp"
#include "scenario.hpp"

namespace {

using Clock = std::chrono::steady_clock;

void* attach_barrier_page() {
  for (int count = 0; count < 5; ++count) CHECK_OK(fence_all());
  return find_mapping("banyan-barrier-page");
}

void check_barriers_fail(const Ranks& expected_ranks) {
  for (int count = 0; count < 3; ++count) {
    banyan_rank_set_t lost_ranks{};
    CHECK_STATUS(banyan_fence(nullptr, &lost_ranks), BANYAN_ERR_RANKS_LOST);
    CHECK(take_ranks(lost_ranks) == expected_ranks);
  }
}

// All ranks share one machine, and so one clock.
void check_barrier_waits_for(banyan_rank_t late_rank) {
  if (job.rank == late_rank) usleep(2000);
  auto entry_time = Clock::now();
  CHECK_OK(fence_all());
  const auto exit_time = Clock::now();
  CHECK_OK(banyan_broadcast(nullptr, late_rank, &entry_time, sizeof entry_time, nullptr));
  CHECK(entry_time <= exit_time);
}

// A lost wake-up costs a second, so frequent ones would exceed the test's timeout.
SCENARIO(repeated_barriers_match_other_fences) {
  attach_barrier_page();
  for (uint32_t round = 0; round < 256; ++round) {
    const uint32_t variant = round >> (2 * job.rank) & 3;
    if (variant == 1) CHECK_OK(banyan_put("round", &round, sizeof round));
    if (variant == 2) {
      banyan_request_t request = 0;
      CHECK_OK(banyan_ifence(nullptr, &request));
      CHECK_OK(banyan_wait(request, kTimeoutMs));
    } else {
      CHECK_OK(fence_all());
    }
    check_barrier_waits_for(round % job.rank_count);
  }
}

SCENARIO(repeated_barrier_keeps_messages_moving) {
  attach_barrier_page();
  if (job.rank == 0) CHECK_OK(send_generated(3, 0, BANYAN_MAX_MESSAGE_SIZE));
  CHECK_OK(fence_all());
  if (job.rank == 3) receive_generated(0, BANYAN_MAX_MESSAGE_SIZE);
}

SCENARIO(repeated_barriers_run_beside_a_receiving_thread) {
  attach_barrier_page();
  auto messages = std::async(std::launch::async, [] {
    for (uint32_t tag = 0; tag < 300; ++tag) {
      CHECK_OK(send_generated(3 - job.rank, tag, 100));
      receive_generated(3 - job.rank, 100);
    }
  });
  for (int count = 0; count < 300; ++count) CHECK_OK(fence_all());
  messages.get();
}

SCENARIO(overwritten_barrier_page_releases_no_rank) {
  void* page = attach_barrier_page();
  for (const int value : {0, 0xff}) {
    CHECK_OK(banyan_broadcast(nullptr, 0, nullptr, 0, nullptr));
    if (job.rank == 3) {
      std::memset(page, value, banyan::BarrierPage::get_size(job.local_rank_count));
    }
    CHECK_OK(banyan_broadcast(nullptr, 0, nullptr, 0, nullptr));
    check_barrier_waits_for(2);
  }
}

SCENARIO(exit_fails_repeated_barriers) {
  attach_barrier_page();
  if (job.rank != 3) check_barriers_fail({3});
}

SCENARIO(death_fails_repeated_barriers_before_all_have_entered) {
  attach_barrier_page();
  if (job.rank == 3) raise(SIGKILL);
  if (job.rank == 1) receive_generated(0, 8, kTimeoutMs);
  check_barriers_fail({3});
  if (job.rank == 0) CHECK_OK(send_generated(1, 0, 8));
}

}  // namespace
