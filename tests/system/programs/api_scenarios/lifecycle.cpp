#include <sys/time.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <thread>

#include "scenario.hpp"

namespace {

uint32_t read_variable(const char* name) {
  const char* text = std::getenv(name);
  CHECK(text != nullptr);
  return std::stoul(text);
}

void check_calls_are_disconnected() {
  const void* value = nullptr;
  size_t size = 0;
  banyan_message_t message{};
  banyan_job_info_t info{};
  for (const banyan_status_t status :
       {banyan_init(), banyan_get_job_info(&info), banyan_put("key", "", 0),
        banyan_get(0, "key", &value, &size), fence_all(), send_generated(0, 0, 1),
        banyan_wait(1, 0), banyan_flush(0, nullptr), banyan_recv(0, 0, &message),
        banyan_get_dead_ranks(nullptr, nullptr), banyan_wait_for_failure(0, 0),
        banyan_finalize()}) {
    CHECK_STATUS(status, BANYAN_ERR_DISCONNECTED);
  }
  CHECK(banyan_get_event_fd() == -1);
}

SCENARIO(job_info_matches_environment) {
  CHECK(job.rank == read_variable("BANYAN_RANK"));
  CHECK(job.local_rank == read_variable("BANYAN_LOCAL_RANK"));
  CHECK(job.node_index == read_variable("BANYAN_NODE_INDEX"));
  CHECK(job.rank_count == 4 && job.local_rank_count == 2 && job.node_count == 2);
  CHECK_OK(banyan_put("hash", &job.job_map_hash, sizeof job.job_map_hash));
  CHECK_OK(fence_all());
  for (banyan_rank_t rank = 0; rank < job.rank_count; ++rank) {
    uint32_t node_index = 0;
    const void* hash = nullptr;
    size_t size = 0;
    CHECK_OK(banyan_get_node_index(rank, &node_index));
    CHECK_OK(banyan_get(rank, "hash", &hash, &size));
    CHECK(node_index == rank / 2 && std::memcmp(hash, &job.job_map_hash, size) == 0);
  }
}

SCENARIO(invalid_arguments_are_refused) {
  const void* value = nullptr;
  size_t size = 0;
  uint32_t node_index = 0;
  banyan_message_t message{};
  banyan_rank_range_t overflowing_range{job.rank, UINT32_MAX};
  const banyan_rank_set_t overflowing_set{&overflowing_range, 1};
  for (const banyan_status_t status :
       {banyan_get_job_info(nullptr), banyan_get_node_index(4, &node_index),
        banyan_put(nullptr, "", 0), banyan_put("key", nullptr, 1),
        banyan_get(4, "key", &value, &size), fence_ranks({}), fence_ranks({job.rank ^ 1}),
        fence_ranks({job.rank, 4}), banyan_fence(&overflowing_set, nullptr),
        send_generated(4, 0, 1), send_generated(BANYAN_ANY_RANK, 0, 1), banyan_wait(0, 0),
        banyan_wait(UINT64_MAX, 0), banyan_recv(4, 0, &message), banyan_recv(0, 0, nullptr)}) {
    CHECK_STATUS(status, BANYAN_ERR_INVALID_ARGUMENT);
  }
  const std::string long_key(BANYAN_MAX_KEY_SIZE + 1, 'k');
  for (const banyan_status_t status :
       {banyan_put(long_key.c_str(), "", 0), banyan_get(0, long_key.c_str(), &value, &size),
        banyan_put("key", "", BANYAN_MAX_VALUE_SIZE + 1),
        banyan_send(0, 0, "", BANYAN_MAX_MESSAGE_SIZE + 1, nullptr)}) {
    CHECK_STATUS(status, BANYAN_ERR_LIMIT_EXCEEDED);
  }
  CHECK_OK(fence_all());
}

SCENARIO(calls_fail_after_finalize) {
  CHECK_OK(banyan_init());
  CHECK_OK(fence_all());
  CHECK_OK(banyan_finalize());
  check_calls_are_disconnected();
  exit_passed();
}

SCENARIO(finalize_wakes_blocked_threads) {
  const auto block = [] {
    CHECK_STATUS(banyan_wait_for_failure(0, BANYAN_NO_TIMEOUT), BANYAN_ERR_DISCONNECTED);
  };
  {
    const std::jthread leader(block);
    const std::jthread follower(block);
    CHECK_STATUS(banyan_wait_for_failure(0, 50), BANYAN_ERR_TIMEOUT);
    CHECK_OK(banyan_finalize());
  }
  exit_passed();
}

// Rank 0 overwrites the data of its send as soon as the second call has returned.
SCENARIO(concurrent_finalize_waits_for_sends) {
  std::vector<char> data(BANYAN_MAX_MESSAGE_SIZE);
  if (job.rank == 0) {
    banyan_request_t request = 0;
    CHECK_OK(banyan_isend(2, 0, data.data(), data.size(), &request));
    std::thread finalizer([] { CHECK_OK(banyan_finalize()); });
    for (banyan_job_info_t info{}; banyan_get_job_info(&info) == BANYAN_OK;) usleep(1000);
    CHECK_STATUS(banyan_finalize(), BANYAN_ERR_DISCONNECTED);
    data.back() = 1;
    finalizer.join();
    exit_passed();
  } else if (job.rank == 2) {
    sleep(1);
    banyan_message_t message{};
    CHECK_OK(banyan_recv(0, kTimeoutMs, &message));
    CHECK(message.size == data.size() && std::memcmp(message.data, data.data(), data.size()) == 0);
    banyan_free_message(&message);
  }
}

SCENARIO(forked_child_is_disconnected) {
  const pid_t child = fork();
  if (child == 0) {
    check_calls_are_disconnected();
    _exit(EXIT_SUCCESS);
  }
  int wait_status = 0;
  CHECK(waitpid(child, &wait_status, 0) == child && wait_status == 0);
  CHECK_OK(fence_all());
}

SCENARIO(signals_do_not_interrupt_calls) {
  struct sigaction action {};
  action.sa_handler = [](int) {};
  const itimerval timer{{0, 500}, {0, 500}};
  CHECK(sigaction(SIGALRM, &action, nullptr) == 0 && setitimer(ITIMER_REAL, &timer, nullptr) == 0);
  const auto start_time = std::chrono::steady_clock::now();
  CHECK_STATUS(banyan_wait_for_failure(0, 100), BANYAN_ERR_TIMEOUT);
  CHECK(std::chrono::steady_clock::now() - start_time >= std::chrono::milliseconds(100));
  CHECK_OK(send_generated(job.rank ^ 2, 0, 4 << 20));
  receive_generated(job.rank ^ 2, 4 << 20);
  CHECK_OK(fence_all());
}

SCENARIO(abort_job) {
  if (job.rank == 3) banyan_abort(42, "the mesh is inverted");
  while (true) pause();
}

}  // namespace
