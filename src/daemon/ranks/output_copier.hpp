#pragma once

#include <asio/io_context.hpp>
#include <asio/local/stream_protocol.hpp>
#include <functional>

#include "os/io/file_descriptor.hpp"

namespace banyan {

// Copies a rank's terminal to its output file. A write may block for any time, so each copier has
// a detached thread, which shares only a socket with this object.
class OutputCopier {
 public:
  // on_finished gets 0 or the errno value of a failed write, after which the rank's writes fail.
  // It does not run after the destruction. Throws std::system_error.
  OutputCopier(asio::io_context& io_context, os::FileDescriptor terminal, os::FileDescriptor file,
               std::function<void(int error_number)> on_finished);

  // Finishes after the bytes that the terminal holds now, even if a writer remains.
  void close_after_buffered_data();

 private:
  asio::local::stream_protocol::socket socket_;
};

}  // namespace banyan
