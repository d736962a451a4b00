// Results of a rank that has computed while messages arrived. Ranks 0 and 1 share a daemon.
#include <unistd.h>

#include <csignal>

#include "scenario.hpp"

namespace {

constexpr size_t kMessageSize = 1 << 20;

sigset_t get_turn_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGUSR1);
  return signals;
}

void exchange_process_ids() {
  const sigset_t signals = get_turn_signals();
  CHECK(sigprocmask(SIG_BLOCK, &signals, nullptr) == 0);
  const pid_t process_id = getpid();
  CHECK_OK(banyan_put("process_id", &process_id, sizeof process_id));
  CHECK_OK(fence_all());
}

void signal_rank(banyan_rank_t rank, int signal_number = SIGUSR1) {
  const void* value = nullptr;
  size_t size = 0;
  CHECK_OK(banyan_get(rank, "process_id", &value, &size));
  CHECK(kill(*static_cast<const pid_t*>(value), signal_number) == 0);
}

void wait_for_signal() {
  const sigset_t signals = get_turn_signals();
  int signal_number = 0;
  CHECK(sigwait(&signals, &signal_number) == 0);
}

// Rank 0 runs `start`. While it makes no call, four messages of rank 1 are delivered to it, which
// exceed the push window, and then rank 3 dies. Once its daemon knows that, rank 0 runs `check`.
void run_death_behind_messages(void (*start)(), void (*check)()) {
  exchange_process_ids();
  if (job.rank == 0) {
    start();
    signal_rank(1);
    wait_for_signal();
    check();
    for (const banyan_rank_t rank : {1, 2}) signal_rank(rank);
    return;
  }
  if (job.rank == 1) {
    wait_for_signal();
    for (uint32_t tag = 0; tag < 4; ++tag) CHECK_OK(send_generated(0, tag, kMessageSize));
    CHECK_OK(banyan_flush(kTimeoutMs, nullptr));
    signal_rank(3, SIGKILL);
    CHECK_OK(banyan_wait_for_failure(0, kTimeoutMs));
    CHECK_STATUS(fence_all(), BANYAN_ERR_RANKS_LOST);
    signal_rank(0);
  }
  wait_for_signal();
}

banyan_request_t request = 0;

void start_largest_send(banyan_rank_t destination) {
  static const std::vector<char> data(BANYAN_MAX_MESSAGE_SIZE);
  CHECK_OK(banyan_isend(destination, 0, data.data(), data.size(), &request));
}

void check_request_has_failed() { CHECK_STATUS(banyan_wait(request, 0), BANYAN_ERR_RANKS_LOST); }

SCENARIO(poll_finds_death_behind_messages) {
  run_death_behind_messages([] {}, [] { CHECK_OK(banyan_wait_for_failure(0, 0)); });
}

SCENARIO(poll_finds_failed_send_behind_messages) {
  run_death_behind_messages([] { start_largest_send(3); }, check_request_has_failed);
}

SCENARIO(poll_finds_failed_fence_behind_messages) {
  run_death_behind_messages([] { CHECK_OK(banyan_ifence(nullptr, &request)); },
                            check_request_has_failed);
}

SCENARIO(polls_give_delivered_messages_before_a_death) {
  const auto check_receives = [] {
    CHECK(get_dead_ranks() == Ranks{3});
    for (uint32_t tag = 0; tag < 4; ++tag) {
      CHECK(receive_generated(BANYAN_ANY_RANK, kMessageSize, 0).tag == tag);
    }
    banyan_message_t message{};
    CHECK_STATUS(banyan_recv(BANYAN_ANY_RANK, 0, &message), BANYAN_ERR_RANKS_LOST);
  };
  run_death_behind_messages([] {}, check_receives);
}

// Ranks 1 and 2 take all of rank 0's send window.
SCENARIO(death_fails_send_behind_slow_receivers) {
  exchange_process_ids();
  if (job.rank > 0) {
    wait_for_signal();
    banyan_message_t message{};
    CHECK_OK(banyan_recv(0, kTimeoutMs, &message));
    banyan_free_message(&message);
    return;
  }
  for (const banyan_rank_t rank : {1, 2}) start_largest_send(rank);
  CHECK_STATUS(banyan_flush(500, nullptr), BANYAN_ERR_TIMEOUT);
  start_largest_send(3);
  signal_rank(3, SIGKILL);
  CHECK_STATUS(banyan_wait(request, kTimeoutMs), BANYAN_ERR_RANKS_LOST);
  for (const banyan_rank_t rank : {1, 2}) signal_rank(rank);
}

// Rank 3 makes no call until its next signal, so not even the first message leaves rank 0's queue.
std::vector<banyan_request_t> fill_send_queue() {
  exchange_process_ids();
  if (job.rank == 3) {
    signal_rank(0);
    wait_for_signal();
  }
  if (job.rank != 0) return {};
  wait_for_signal();
  std::vector<banyan_request_t> requests;
  for (int count = 0; count < 65536; ++count) {
    start_largest_send(3);
    requests.push_back(request);
  }
  CHECK_STATUS(banyan_isend(3, 0, "", 0, &request), BANYAN_ERR_LIMIT_EXCEEDED);
  return requests;
}

SCENARIO(death_fails_queued_nonblocking_sends) {
  const auto requests = fill_send_queue();
  if (job.rank == 0) {
    signal_rank(3);
    CHECK_OK(send_generated(2, 0, 8, &request));
    CHECK_OK(banyan_wait(request, kTimeoutMs));
    CHECK_OK(fence_ranks({0, 3}));
    CHECK_STATUS(banyan_wait(requests.back(), kTimeoutMs), BANYAN_ERR_RANKS_LOST);
    for (size_t index = 0; index + 1 < requests.size(); ++index) {
      CHECK(banyan_wait(requests[index], 0) != BANYAN_ERR_TIMEOUT);
    }
  } else if (job.rank == 3) {
    CHECK_OK(fence_ranks({0, 3}));
    raise(SIGKILL);
  }
  CHECK_OK(fence_ranks({0, 1, 2}));
}

SCENARIO(nonblocking_send_limit_is_exact) {
  fill_send_queue();
  if (job.rank != 0) return;
  signal_rank(3, SIGKILL);
  CHECK_STATUS(banyan_finalize(), BANYAN_ERR_RANKS_LOST);
  exit_passed();
}

}  // namespace
