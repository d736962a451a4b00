#pragma once

#include <asio/io_context.hpp>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string_view>
#include <thread>

#include "core/job/output_stream.hpp"
#include "os/io/file_descriptor.hpp"

namespace banyan::cli {

// Writes stdout, stderr and the launcher's FIFOs on a thread. The first two are shared with other
// processes, so they must stay in blocking mode. One thread serves all, which keeps lines whole
// when several are the same pipe.
class OutputWriter {
 public:
  // An OutputStream, or a result of add_destination.
  using DestinationIndex = size_t;

  // Callbacks run on the io_context, which must not run after the writer's destruction.
  struct Callbacks {
    std::function<void()> on_batch_written;
    // The destination's further output is discarded.
    std::function<void(DestinationIndex, int error_number)> on_error;
  };

  OutputWriter(asio::io_context& context, Callbacks callbacks);
  OutputWriter(const OutputWriter&) = delete;
  OutputWriter& operator=(const OutputWriter&) = delete;
  ~OutputWriter();

  DestinationIndex add_destination(os::FileDescriptor file);
  // Never blocks. The caller bounds the queue.
  void write_text(DestinationIndex destination, std::string_view text);
  size_t get_queued_bytes() const { return queued_bytes_; }
  // Changes whenever a reader has taken PIPE_BUF bytes, also during a batch.
  uint64_t get_progress_marker() const;
  // Abandons the write in progress, if any, and discards that destination's further output.
  std::optional<DestinationIndex> discard_blocked_destination();

 private:
  struct Queue;

  void start_thread();
  static void write_batches(const std::shared_ptr<Queue>& queue, uint64_t generation,
                            OutputWriter* writer);
  void finish_batch(DestinationIndex destination, size_t size, int error_number);

  asio::io_context& context_;
  Callbacks callbacks_;
  std::shared_ptr<Queue> queue_;
  std::thread thread_;
  size_t queued_bytes_ = 0;
};

}  // namespace banyan::cli
