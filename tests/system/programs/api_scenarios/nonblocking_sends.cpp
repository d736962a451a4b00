#include <poll.h>

#include <csignal>

#include "scenario.hpp"

namespace {

std::vector<banyan_request_t> start_sends(banyan_rank_t destination, uint32_t count,
                                          const std::string& data) {
  std::vector<banyan_request_t> requests(count);
  for (uint32_t tag = 0; tag < count; ++tag) {
    CHECK_OK(banyan_isend(destination, tag, data.data(), data.size(), &requests[tag]));
  }
  return requests;
}

void receive_text(banyan_rank_t source, uint32_t tag, const std::string& expected) {
  banyan_message_t message{};
  CHECK_OK(banyan_recv(source, BANYAN_NO_TIMEOUT, &message));
  CHECK(message.tag == tag);
  CHECK(std::string_view(static_cast<char*>(message.data), message.size) == expected);
  banyan_free_message(&message);
}

// Blocking sends of this amount would deadlock.
SCENARIO(nonblocking_sends_exceed_every_window) {
  // NOLINTNEXTLINE(bugprone-string-constructor): the size is intended
  const std::string data(BANYAN_MAX_MESSAGE_SIZE, 'x');
  const banyan_rank_t peer = job.rank ^ 2;
  const auto requests = start_sends(peer, 5, data);
  CHECK_OK(fence_all());
  for (uint32_t tag = 0; tag < 5; ++tag) receive_text(peer, tag, data);
  for (const banyan_request_t request : requests) CHECK_OK(banyan_wait(request, BANYAN_NO_TIMEOUT));
  CHECK_STATUS(banyan_isend(peer, 0, "", 0, nullptr), BANYAN_ERR_INVALID_ARGUMENT);
}

SCENARIO(blocking_send_follows_nonblocking_sends) {
  // NOLINTNEXTLINE(bugprone-string-constructor): the size is intended
  const std::string data(BANYAN_MAX_MESSAGE_SIZE, 'x');
  const banyan_rank_t peer = job.rank ^ 2;
  const auto requests = start_sends(peer, 1, data);
  CHECK_OK(send_generated(peer, 1, 8));
  receive_text(peer, 0, data);
  receive_generated(peer, 8);
  CHECK_OK(banyan_wait(requests[0], BANYAN_NO_TIMEOUT));
}

// Small messages use the send ring, and the others the socket.
SCENARIO(bursts_of_mixed_sizes_keep_their_order) {
  const auto get_size = [](uint32_t tag) { return tag % 97 == 0 ? tag : tag % 300; };
  for (uint32_t tag = 0; tag < 30000; ++tag) {
    CHECK_OK(send_generated(job.rank ^ 2, tag, get_size(tag)));
  }
  for (uint32_t tag = 0; tag < 30000; ++tag) {
    CHECK(receive_generated(job.rank ^ 2, get_size(tag)).tag == tag);
  }
}

SCENARIO(burst_is_delivered_without_a_further_call) {
  const banyan_rank_t peer = job.rank ^ 2;
  pollfd descriptor{banyan_get_event_fd(), POLLIN};
  for (int round = 0; round < 50; ++round) {
    if (job.rank < 2) {
      for (uint32_t tag = 0; tag < 100; ++tag) CHECK_OK(send_generated(peer, tag, 8));
      CHECK(poll(&descriptor, 1, kTimeoutMs) == 1);
      receive_generated(peer, 8);
    } else {
      for (uint32_t tag = 0; tag < 100; ++tag) CHECK(receive_generated(peer, 8).tag == tag);
      CHECK_OK(send_generated(peer, 0, 8));
    }
  }
}

}  // namespace
