#pragma once

#include <map>

#include "core/status/rank_collector.hpp"
#include "core/status/status_collector.hpp"
#include "net/local/frame_stream.hpp"
#include "net/local/user_socket.hpp"

namespace banyan {

// Sends one TreeStatus to each local client of the root's status socket, and answers its
// RankStatusRequest.
class StatusServer {
 public:
  // get_collector returns nullptr until the tree is committed.
  StatusServer(asio::io_context& context, StatusSource collect_status,
               std::function<RankCollector*()> get_collector);

 private:
  void serve_client(os::FileDescriptor socket);
  void handle_request(uint64_t client_id, const Frame& frame);
  void send_frame(uint64_t client_id, Frame frame);

  asio::io_context& context_;
  StatusSource collect_status_;
  std::function<RankCollector*()> get_collector_;
  net::UserSocketListener listener_;
  uint64_t last_client_id_ = 0;
  std::map<uint64_t, net::FrameStream> clients_;
};

}  // namespace banyan
