#include "os/watchdog/exit_message.hpp"

#include <poll.h>

#include <algorithm>
#include <cerrno>
#include <chrono>

#include "os/io/file_descriptor.hpp"

namespace banyan::os {
namespace {

constexpr std::chrono::milliseconds kConnectTimeout{500};

FileDescriptor start_connect(const ExitMessage& message) {
  if (message.address_size == 0) return {};
  FileDescriptor socket(
      ::socket(message.address.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  const auto* address = reinterpret_cast<const sockaddr*>(&message.address);
  if (::connect(socket.get(), address, message.address_size) != 0 && errno != EINPROGRESS) {
    return {};
  }
  return socket;
}

}  // namespace

void send_exit_messages(const ExitMessages& messages) {
  constexpr size_t kMessageCount = std::tuple_size_v<ExitMessages>;
  std::array<FileDescriptor, kMessageCount> sockets;
  std::array<pollfd, kMessageCount> events{};
  for (size_t index = 0; index < kMessageCount; ++index) {
    sockets[index] = start_connect(messages[index]);
    events[index] = {sockets[index].get(), POLLOUT, 0};
  }
  const auto deadline = std::chrono::steady_clock::now() + kConnectTimeout;
  while (std::ranges::any_of(events, [](const pollfd& event) { return event.fd >= 0; })) {
    const auto timeout =
        std::chrono::ceil<std::chrono::milliseconds>(deadline - std::chrono::steady_clock::now());
    if (timeout.count() <= 0) return;
    if (::poll(events.data(), events.size(), static_cast<int>(timeout.count())) <= 0) continue;
    for (size_t index = 0; index < kMessageCount; ++index) {
      if (events[index].revents == 0) continue;
      const auto& bytes = messages[index].bytes;
      ::send(events[index].fd, bytes.data(), bytes.size(), MSG_NOSIGNAL);
      events[index].fd = -1;
    }
  }
}

}  // namespace banyan::os
