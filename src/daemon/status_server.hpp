#pragma once

#include <asio/posix/stream_descriptor.hpp>
#include <map>

#include "core/status/status_collector.hpp"
#include "net/frame_stream.hpp"

namespace banyan {

// Sends one TreeStatus to each local client of the root's status socket.
class StatusServer {
 public:
  StatusServer(asio::io_context& context, Scheduler& scheduler, StatusSource collect_status);

 private:
  void wait_for_clients();
  void accept_client();
  void serve_client(os::FileDescriptor socket);

  asio::io_context& context_;
  StatusSource collect_status_;
  asio::posix::stream_descriptor listener_;
  Timer retry_timer_;
  uint64_t last_client_id_ = 0;
  std::map<uint64_t, net::FrameStream> clients_;
};

}  // namespace banyan
