#include "net/send_worker.hpp"

#include <gtest/gtest.h>
#include <sys/socket.h>

#include <array>

#include "os/io.hpp"

namespace banyan::net {
namespace {

// Repeats start_send, as a fast transfer would, until the thread is awake.
void submit_buffer(SendWorker& worker, int socket, std::vector<uint8_t> buffer) {
  while (!worker.start_send(socket, buffer)) {
  }
}

TEST(SendWorker, SendsEachBufferOnceAndInOrder) {
  const auto [sender, receiver] = os::create_socket_pair();
  SendWorker worker([] { return true; });
  std::array<uint8_t, 2> received{};
  bool has_thread_sent = false;
  for (uint32_t index = 0; index < 100 || !has_thread_sent; ++index) {
    const auto expected = static_cast<uint8_t>(index);
    submit_buffer(worker, sender.get(), {expected});
    if (index % 2 == 0) std::this_thread::sleep_for(std::chrono::microseconds(100));
    has_thread_sent |= recv(receiver.get(), received.data(), 1, MSG_PEEK | MSG_DONTWAIT) == 1;
    ASSERT_EQ(worker.finish_send().sent_count, 1);
    ASSERT_EQ(recv(receiver.get(), received.data(), received.size(), MSG_DONTWAIT), 1);
    ASSERT_EQ(received[0], expected);
  }
}

TEST(SendWorker, ReportsPartialSendsAndErrors) {
  auto [sender, receiver] = os::create_socket_pair();
  SendWorker worker([] { return true; });
  std::vector<uint8_t> buffer(size_t{16} << 20, 7);
  submit_buffer(worker, sender.get(), buffer);
  EXPECT_FALSE(worker.start_send(sender.get(), buffer));
  const SendWorker::Result result = worker.finish_send();
  EXPECT_TRUE(std::ranges::equal(result.bytes, buffer));
  EXPECT_GT(result.sent_count, 0);
  EXPECT_LT(result.sent_count, std::ssize(buffer));

  receiver.reset();
  submit_buffer(worker, sender.get(), {1});
  EXPECT_EQ(worker.finish_send().sent_count, -1);
}

TEST(SendWorker, RefusesEveryBufferOnABusyMachine) {
  SendWorker worker([] { return false; });
  std::vector<uint8_t> buffer{1};
  for (int index = 0; index < 1000; ++index) ASSERT_FALSE(worker.start_send(-1, buffer));
}

}  // namespace
}  // namespace banyan::net
