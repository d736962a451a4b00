#include <poll.h>

#include <csignal>
#include <thread>

#include "scenario.hpp"

namespace {

bool is_readable(int timeout_ms) {
  pollfd descriptor{banyan_get_event_fd(), POLLIN};
  CHECK(descriptor.fd >= 0);
  return poll(&descriptor, 1, timeout_ms) > 0;
}

SCENARIO(event_descriptor_follows_messages) {
  for (const size_t size : {8, 3 << 20}) {
    CHECK(!is_readable(20));
    CHECK_OK(fence_all());
    for (int index = 0; index < 3; ++index) {
      if (job.rank < 2) {
        CHECK_OK(send_generated(job.rank + 2, 0, size));
      } else {
        CHECK(is_readable(kTimeoutMs) && is_readable(0));
        receive_generated(BANYAN_ANY_RANK, size, 0);
      }
    }
  }
  CHECK(!is_readable(100));
}

SCENARIO(event_descriptor_follows_fences) {
  banyan_request_t request = 0;
  CHECK(!is_readable(0));
  CHECK_OK(banyan_ifence(nullptr, &request));
  CHECK(is_readable(kTimeoutMs));
  CHECK_OK(fence_all());
  CHECK(is_readable(0));
  CHECK_OK(banyan_wait(request, 0));
  CHECK(!is_readable(20));
}

SCENARIO(event_descriptor_follows_outcomes) {
  if (job.rank == 0) {
    banyan_request_t request = 0;
    CHECK_OK(send_generated(2, 0, 8, &request));
    CHECK(is_readable(kTimeoutMs));
    CHECK_OK(banyan_flush(0, nullptr));
    CHECK(is_readable(0));
    CHECK_OK(banyan_wait(request, 0));
    CHECK(!is_readable(20));
  }
  CHECK_OK(fence_all());
}

SCENARIO(event_descriptor_drives_a_nonblocking_send) {
  // NOLINTNEXTLINE(bugprone-string-constructor): the size is intended
  const std::string data(BANYAN_MAX_MESSAGE_SIZE, 'x');
  if (job.rank == 0) {
    banyan_request_t request = 0;
    CHECK_OK(banyan_isend(2, 0, data.data(), data.size(), &request));
    banyan_status_t status = BANYAN_ERR_TIMEOUT;
    while (status == BANYAN_ERR_TIMEOUT) {
      CHECK(is_readable(kTimeoutMs));
      status = banyan_wait(request, 0);
    }
    CHECK_OK(status);
    CHECK(!is_readable(20));
  } else if (job.rank == 2) {
    banyan_message_t message{};
    CHECK_OK(banyan_recv(0, kTimeoutMs, &message));
    CHECK(std::string_view(static_cast<char*>(message.data), message.size) == data);
    banyan_free_message(&message);
  }
  CHECK_OK(fence_all());
}

SCENARIO(event_descriptor_follows_views) {
  banyan_message_t message{};
  CHECK_STATUS(banyan_recv(3, 0, &message), BANYAN_ERR_TIMEOUT);
  CHECK_OK(fence_all());
  if (job.rank == 3) raise(SIGKILL);
  CHECK(is_readable(kTimeoutMs));
  CHECK_OK(banyan_wait_for_failure(0, 0));
  CHECK(is_readable(0));
  CHECK(get_dead_ranks() == Ranks{3});
  CHECK(!is_readable(100));
}

SCENARIO(event_descriptor_is_exact_beside_another_thread) {
  const std::jthread fence_thread([] {
    for (int round = 0; round < 500; ++round) CHECK_OK(fence_all());
  });
  for (uint32_t tag = 0; tag < 1000; ++tag) {
    CHECK_OK(send_generated(job.rank, tag, 8));
    CHECK(is_readable(kTimeoutMs));
    receive_generated(BANYAN_ANY_RANK, 8, 0);
    CHECK(!is_readable(0));
  }
}

}  // namespace
