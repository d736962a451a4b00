#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <vector>

#include "wire/bytes.hpp"

namespace banyan::cli {

// Reads the launcher's stdin, at most a fixed window ahead of its consumer. stdin is shared with
// other processes and must stay in blocking mode, so a detached thread copies it to a private
// socket.
class InputForwarder {
 public:
  // send_input receives empty data at the end of the input. `context` must not run after the
  // forwarder's destruction.
  InputForwarder(asio::io_context& context, std::function<void(Bytes data)> send_input);

  void acknowledge_bytes(size_t size_bytes);

 private:
  void read_input();

  asio::posix::stream_descriptor socket_;
  std::function<void(Bytes)> send_input_;
  std::vector<uint8_t> buffer_;
  size_t unacknowledged_bytes_ = 0;
  bool is_reading_ = false;  // stays true after the end of the input
};

}  // namespace banyan::cli
