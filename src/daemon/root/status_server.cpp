#include "daemon/root/status_server.hpp"

#include "core/base/version.hpp"
#include "core/status/status_frames.hpp"
#include "net/local/status_socket.hpp"
#include "wire/resident_generated.h"

namespace banyan {
namespace {

constexpr size_t kMaxClientCount = 256;

}  // namespace

StatusServer::StatusServer(asio::io_context& context, StatusSource collect_status,
                           std::function<RankCollector*()> get_collector)
    : context_(context),
      collect_status_(std::move(collect_status)),
      get_collector_(std::move(get_collector)),
      listener_(context, net::generate_status_socket_name(),
                std::bind_front(&StatusServer::serve_client, this)) {}

void StatusServer::serve_client(os::FileDescriptor socket) {
  if (net::may_peer_be_unmapped_user(socket.get())) return;
  if (clients_.size() == kMaxClientCount) clients_.erase(clients_.begin());
  const uint64_t client_id = ++last_client_id_;
  clients_.try_emplace(
      client_id, context_, std::move(socket),
      net::FrameStream::Callbacks{
          .on_frame = std::bind_front(&StatusServer::handle_request, this, client_id),
          .on_closed = [this, client_id] { clients_.erase(client_id); }});
  send_frame(client_id, make_frame(wire::TreeDescriptionT{.version = std::string(get_version())}));
}

void StatusServer::handle_request(uint64_t client_id, const Frame& frame) {
  // A client of another version would misread the status.
  if (const auto hello = unpack_header<wire::ClientHelloT>(frame);
      hello && hello->version == get_version()) {
    collect_status_([this, client_id](const wire::TreeStatusT& status) {
      for (Frame& part : make_status_frames(status)) send_frame(client_id, std::move(part));
    });
  }
  const auto request = unpack_header<wire::RankStatusRequestT>(frame);
  if (!request) return;
  const auto send_answer = [this, client_id](const wire::RankStatusT& status) {
    send_frame(client_id, make_frame(status));
  };
  if (RankCollector* collector = get_collector_()) {
    collector->collect_ranks(*request, send_answer);
  } else {
    send_answer({});
  }
}

void StatusServer::send_frame(uint64_t client_id, Frame frame) {
  const auto client = clients_.find(client_id);
  if (client != clients_.end()) client->second.send_frame(std::move(frame));
}

}  // namespace banyan
