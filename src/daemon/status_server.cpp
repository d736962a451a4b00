#include "daemon/status_server.hpp"

#include <sys/socket.h>

#include "net/status_socket.hpp"

namespace banyan {
namespace {

constexpr size_t kMaxClientCount = 256;
constexpr std::chrono::milliseconds kAcceptRetryDelay{100};

}  // namespace

StatusServer::StatusServer(asio::io_context& context, Scheduler& scheduler,
                           StatusSource collect_status)
    : context_(context),
      collect_status_(std::move(collect_status)),
      listener_(context, net::create_status_listener().release()),
      retry_timer_(scheduler) {
  wait_for_clients();
}

void StatusServer::wait_for_clients() {
  listener_.async_wait(asio::posix::descriptor_base::wait_read, [this](std::error_code error) {
    if (!error) accept_client();
  });
}

void StatusServer::accept_client() {
  os::FileDescriptor socket(::accept4(listener_.native_handle(), nullptr, nullptr, SOCK_CLOEXEC));
  if (!socket) {
    retry_timer_.start(kAcceptRetryDelay, [this] { wait_for_clients(); });
    return;
  }
  if (net::is_peer_same_user(socket.get())) serve_client(std::move(socket));
  wait_for_clients();
}

void StatusServer::serve_client(os::FileDescriptor socket) {
  if (clients_.size() == kMaxClientCount) clients_.erase(clients_.begin());
  const uint64_t client_id = ++last_client_id_;
  clients_.try_emplace(
      client_id, context_, std::move(socket),
      net::FrameStream::Callbacks{.on_frame = [](const Frame&) {},
                                  .on_closed = [this, client_id] { clients_.erase(client_id); }});
  collect_status_([this, client_id](const wire::TreeStatusT& status) {
    const auto client = clients_.find(client_id);
    if (client != clients_.end()) client->second.send_frame(make_frame(status));
  });
}

}  // namespace banyan
