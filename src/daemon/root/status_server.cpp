#include "daemon/root/status_server.hpp"

#include "net/local/status_socket.hpp"

namespace banyan {
namespace {

constexpr size_t kMaxClientCount = 256;

}  // namespace

StatusServer::StatusServer(asio::io_context& context, StatusSource collect_status)
    : context_(context),
      collect_status_(std::move(collect_status)),
      listener_(context, net::generate_status_socket_name(),
                std::bind_front(&StatusServer::serve_client, this)) {}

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
