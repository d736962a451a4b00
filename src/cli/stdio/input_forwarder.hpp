#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <atomic>
#include <functional>
#include <memory>
#include <vector>

#include "wire/bytes.hpp"

namespace banyan::cli {

// Reads the launcher's stdin, at most a fixed window ahead of its consumer. stdin is shared with
// other processes and must stay in blocking mode, so a detached thread copies it to a private
// socket.
class InputForwarder {
 public:
  // send_input receives empty data at the end of the input; on_error precedes that if a read has
  // failed. `context` must not run after the forwarder's destruction.
  InputForwarder(asio::io_context& context, std::function<void(Bytes data)> send_input,
                 std::function<void(int error_number)> on_error);

  void acknowledge_bytes(size_t size_bytes);

 private:
  void read_input();

  asio::posix::stream_descriptor socket_;
  std::function<void(Bytes)> send_input_;
  std::function<void(int)> on_error_;
  std::shared_ptr<std::atomic<int>> error_number_ = std::make_shared<std::atomic<int>>();
  std::vector<uint8_t> buffer_;
  size_t unacknowledged_bytes_ = 0;
  bool is_reading_ = false;  // stays true after the end of the input
};

}  // namespace banyan::cli
