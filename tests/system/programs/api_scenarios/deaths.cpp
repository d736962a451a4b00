#include <unistd.h>

#include <csignal>

#include "scenario.hpp"

namespace {

constexpr banyan_rank_t kLostRank = 3;

void kill_lost_rank() {
  CHECK_OK(fence_all());
  if (job.rank == kLostRank) raise(SIGKILL);
}

void check_fence_names_lost_rank() {
  banyan_rank_set_t lost_ranks{};
  CHECK_STATUS(banyan_fence(nullptr, &lost_ranks), BANYAN_ERR_RANKS_LOST);
  CHECK(take_ranks(lost_ranks) == Ranks{kLostRank});
}

// The send is queued, because an exit is not announced.
void send_to_exited_rank(banyan_request_t* request) {
  banyan_message_t message{};
  CHECK_STATUS(banyan_recv(kLostRank, kTimeoutMs, &message), BANYAN_ERR_RANKS_LOST);
  CHECK_OK(send_generated(kLostRank, 0, 8, request));
}

SCENARIO(death_fails_fence) {
  kill_lost_rank();
  check_fence_names_lost_rank();
  CHECK(get_dead_ranks() == Ranks{kLostRank});
  CHECK_OK(fence_ranks({0, 1, 2}));
}

SCENARIO(death_fails_send) {
  kill_lost_rank();
  banyan_status_t status = BANYAN_OK;
  while (status == BANYAN_OK) {
    banyan_request_t request = 0;
    status = send_generated(kLostRank, 0, 8, &request);
    if (status == BANYAN_OK) status = banyan_wait(request, kTimeoutMs);
  }
  CHECK_STATUS(status, BANYAN_ERR_RANKS_LOST);
  CHECK(get_dead_ranks() == Ranks{kLostRank});
  CHECK_STATUS(send_generated(kLostRank, 0, 8), BANYAN_ERR_RANKS_LOST);
}

SCENARIO(death_wakes_blocked_send) {
  CHECK_OK(fence_all());
  if (job.rank == kLostRank) {
    usleep(200000);
    raise(SIGKILL);
  }
  CHECK_STATUS(send_generated(kLostRank, 0, BANYAN_MAX_MESSAGE_SIZE), BANYAN_ERR_RANKS_LOST);
}

SCENARIO(delivered_messages_survive_their_source) {
  for (banyan_rank_t rank = 0; job.rank == kLostRank && rank < kLostRank; ++rank) {
    CHECK_OK(send_generated(rank, 0, 100));
  }
  CHECK_OK(banyan_flush(kTimeoutMs, nullptr));
  kill_lost_rank();
  CHECK_OK(banyan_wait_for_failure(0, kTimeoutMs));
  receive_generated(kLostRank, 100, 0);
  banyan_message_t message{};
  CHECK_STATUS(banyan_recv(kLostRank, 0, &message), BANYAN_ERR_RANKS_LOST);
  CHECK_STATUS(banyan_recv(BANYAN_ANY_RANK, 0, &message), BANYAN_ERR_RANKS_LOST);
  CHECK_STATUS(banyan_recv(BANYAN_ANY_RANK, 0, &message), BANYAN_ERR_TIMEOUT);
}

SCENARIO(exit_fails_fence_but_is_no_death) {
  if (job.rank == kLostRank) return;
  check_fence_names_lost_rank();
  CHECK(get_dead_ranks().empty());
  CHECK_OK(fence_ranks({0, 1, 2}));
}

SCENARIO(failed_sends_are_reported_once) {
  if (job.rank == kLostRank) return;
  banyan_request_t request = 0;
  send_to_exited_rank(job.rank == 0 ? &request : nullptr);
  if (job.rank == 0) {
    CHECK_STATUS(banyan_wait(request, kTimeoutMs), BANYAN_ERR_RANKS_LOST);
  } else {
    banyan_rank_set_t failed_destinations{};
    CHECK_STATUS(banyan_flush(kTimeoutMs, &failed_destinations), BANYAN_ERR_RANKS_LOST);
    CHECK(take_ranks(failed_destinations) == Ranks{kLostRank});
  }
  CHECK_OK(banyan_flush(0, nullptr));
}

SCENARIO(finalize_reports_failed_sends) {
  if (job.rank == kLostRank) return;
  banyan_request_t request = 0;
  send_to_exited_rank(job.rank == 0 ? &request : nullptr);
  CHECK_STATUS(banyan_finalize(), BANYAN_ERR_RANKS_LOST);
  exit_passed();
}

}  // namespace
