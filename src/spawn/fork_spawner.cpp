#include "spawn/fork_spawner.hpp"

#include "os/io/io.hpp"
#include "os/watchdog/watchdog.hpp"

namespace banyan::spawn {

std::pair<ForkSockets, ForkSockets> create_fork_sockets() {
  ForkSockets first;
  ForkSockets second;
  std::tie(first.starter, second.starter) = os::create_socket_pair(SOCK_SEQPACKET);
  for (size_t index = 0; index < first.services.size(); ++index) {
    std::tie(first.services[index], second.services[index]) = os::create_socket_pair();
  }
  return {std::move(first), std::move(second)};
}

void ForkSpawner::start_spawn(const wire::TicketT& /*ticket*/, FailureHandler on_failure) {
  watched_socket_ =
      std::make_shared<asio::posix::stream_descriptor>(context_, starter_socket_.release());
  watched_socket_->async_wait(asio::posix::descriptor_base::wait_read,
                              [weak_socket = std::weak_ptr(watched_socket_),
                               on_failure = std::move(on_failure)](asio::error_code) {
                                const auto socket = weak_socket.lock();
                                if (!socket) return;
                                const os::StarterRelease release =
                                    os::receive_release(socket->native_handle());
                                if (release.exit_status != 0) on_failure(release.message);
                              });
}

}  // namespace banyan::spawn
