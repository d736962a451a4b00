#pragma once

#include <map>

#include "core/status/status_collector.hpp"
#include "net/local/frame_stream.hpp"
#include "net/local/user_socket.hpp"

namespace banyan {

// Sends one TreeStatus to each local client of the root's status socket.
class StatusServer {
 public:
  StatusServer(asio::io_context& context, StatusSource collect_status);

 private:
  void serve_client(os::FileDescriptor socket);

  asio::io_context& context_;
  StatusSource collect_status_;
  net::UserSocketListener listener_;
  uint64_t last_client_id_ = 0;
  std::map<uint64_t, net::FrameStream> clients_;
};

}  // namespace banyan
