#pragma once

#include <asio/io_context.hpp>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "core/base/types.hpp"
#include "os/io/file_descriptor.hpp"
#include "os/watchdog/pipe_spool.hpp"
#include "wire/bytes.hpp"

namespace banyan {

class OutputPipe;

// Pauses and resumes all of a daemon's pipes, or those of one job. They resume in the order in
// which they became readable, so that sustained backpressure starves no rank.
class OutputFlowControl {
 public:
  // What does not keep up with a job's output.
  enum class Consumer : uint8_t { kLauncher, kFile };

  bool is_paused(JobId job_id) const;
  void set_paused(bool is_paused);
  void set_job_paused(JobId job_id, Consumer consumer, bool is_paused);
  void add_paused_pipe(std::weak_ptr<OutputPipe> pipe) { pipes_.push_back(std::move(pipe)); }

 private:
  void resume_pipes();

  bool is_paused_ = false;
  std::set<std::pair<JobId, Consumer>> paused_jobs_;
  std::vector<std::weak_ptr<OutputPipe>> pipes_;
};

// The read end of a rank's stdout or stderr, a pipe or a terminal. Must be owned by a shared_ptr.
class OutputPipe : public std::enable_shared_from_this<OutputPipe> {
 public:
  struct Callbacks {
    std::function<void(Bytes)> on_data;  // as in wire::RankOutput; empty: the data is discarded
    std::function<void()> on_closed;
  };

  // `spool` is that of read_end, or null.
  OutputPipe(asio::io_context& io_context, os::FileDescriptor read_end,
             OutputFlowControl& flow_control, JobId job_id, Callbacks callbacks,
             std::shared_ptr<os::PipeSpool> spool = nullptr);

  // Starts reading, or resumes after a pause.
  void wait_for_data();
  // Reports what the pipe holds before it returns, unless reading is or becomes paused.
  void read_buffered_data();
  // Ends the stream after the bytes that the pipe holds now, even if a writer remains.
  void close_after_buffered_data();
  // Whether a process still has the other end open.
  bool has_writer();
  // Ends the stream now.
  void close();
  // The watchdog must not write the stream's file any more.
  void abandon_spool() {
    if (spool_) spool_->abandon_stream();
  }

 private:
  void handle_readable();
  // Returns whether more data may be available at once.
  bool read_once();
  size_t read_bytes(std::span<uint8_t> buffer, std::error_code& error);
  bool has_data();
  bool is_paused() const { return callbacks_.on_data && flow_control_.is_paused(job_id_); }

  asio::posix::stream_descriptor descriptor_;
  OutputFlowControl& flow_control_;
  JobId job_id_;
  Callbacks callbacks_;
  std::shared_ptr<os::PipeSpool> spool_;
  std::optional<size_t> remaining_size_;
  bool is_inside_line_ = false;
};

}  // namespace banyan
