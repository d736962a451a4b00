#pragma once

#include <asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <thread>

#include "core/job/output_stream.hpp"

namespace banyan::cli {

// Writes stdout and stderr on a thread. They are shared with other processes, so they must stay in
// blocking mode. One thread serves both, which keeps lines whole when both are the same pipe.
class OutputWriter {
 public:
  // Callbacks run on the io_context, which must not run after the writer's destruction.
  struct Callbacks {
    std::function<void()> on_batch_written;
    // The stream's further output is discarded.
    std::function<void(OutputStream, int error_number)> on_error;
  };

  OutputWriter(asio::io_context& context, Callbacks callbacks);
  OutputWriter(const OutputWriter&) = delete;
  OutputWriter& operator=(const OutputWriter&) = delete;
  ~OutputWriter();

  // Never blocks. The caller bounds the queue.
  void write_text(OutputStream stream, std::string_view text);
  size_t get_queued_bytes() const { return queued_bytes_; }
  // Abandons the write in progress, if any, and discards that stream's further output.
  std::optional<OutputStream> discard_blocked_stream();

 private:
  struct Queue;

  void start_thread();
  static void write_batches(const std::shared_ptr<Queue>& queue, uint64_t generation,
                            OutputWriter* writer);
  void finish_batch(OutputStream stream, size_t size, int error_number);

  asio::io_context& context_;
  Callbacks callbacks_;
  std::shared_ptr<Queue> queue_;
  std::thread thread_;
  size_t queued_bytes_ = 0;
};

}  // namespace banyan::cli
