#include "daemon/output/output_pipe.hpp"

#include <poll.h>

#include <algorithm>
#include <array>

namespace banyan {
namespace {

constexpr size_t kReadSize = size_t{64} << 10;
// The default fs.pipe-max-size, and more than a terminal holds.
constexpr size_t kMaxBufferedSize = size_t{1} << 20;
// Enough to empty such a pipe and see its end of file.
constexpr int kMaxBufferedReadCount = 17;

}  // namespace

bool OutputFlowControl::is_paused(JobId job_id) const {
  return is_paused_ || paused_jobs_.contains({job_id, Consumer::kLauncher}) ||
         paused_jobs_.contains({job_id, Consumer::kFile});
}

void OutputFlowControl::set_paused(bool is_paused) {
  const bool was_paused = std::exchange(is_paused_, is_paused);
  if (!is_paused && was_paused) resume_pipes();
}

void OutputFlowControl::set_job_paused(JobId job_id, Consumer consumer, bool is_paused) {
  if (is_paused) {
    paused_jobs_.emplace(job_id, consumer);
  } else if (paused_jobs_.erase({job_id, consumer}) != 0) {
    resume_pipes();
  }
}

// A pipe that is still paused adds itself again.
void OutputFlowControl::resume_pipes() {
  for (const auto& paused_pipe : std::exchange(pipes_, {})) {
    if (const auto pipe = paused_pipe.lock()) pipe->wait_for_data();
  }
}

OutputPipe::OutputPipe(asio::io_context& io_context, os::FileDescriptor read_end,
                       OutputFlowControl& flow_control, JobId job_id, Callbacks callbacks,
                       std::shared_ptr<os::PipeSpool> spool)
    : descriptor_(io_context, read_end.release()),
      flow_control_(flow_control),
      job_id_(job_id),
      callbacks_(std::move(callbacks)),
      spool_(std::move(spool)) {
  descriptor_.non_blocking(true);
}

void OutputPipe::wait_for_data() {
  if (!descriptor_.is_open()) return;
  descriptor_.async_wait(asio::posix::descriptor_base::wait_read,
                         [weak_self = weak_from_this()](const std::error_code& error) {
                           const auto self = weak_self.lock();
                           if (self && !error) self->handle_readable();
                         });
}

void OutputPipe::read_buffered_data() {
  for (int read_count = 0; read_count < kMaxBufferedReadCount; ++read_count) {
    if (!read_once()) return;
  }
}

void OutputPipe::close_after_buffered_data() {
  if (!descriptor_.is_open()) return;
  remaining_size_ = kMaxBufferedSize;
  if (!has_data()) close();
}

void OutputPipe::close() {
  if (!descriptor_.is_open()) return;
  descriptor_.close();
  if (spool_) spool_->close_pipe();
  if (is_inside_line_) callbacks_.on_data({});
  callbacks_.on_closed();
}

void OutputPipe::handle_readable() {
  const bool was_paused = is_paused();
  read_once();
  if (was_paused && descriptor_.is_open()) {
    flow_control_.add_paused_pipe(weak_from_this());
  } else {
    wait_for_data();
  }
}

bool OutputPipe::read_once() {
  if (!descriptor_.is_open()) return false;
  // A pause holds back data, but not the end of an empty pipe.
  if (is_paused() && has_data()) return false;

  std::array<uint8_t, kReadSize> buffer;
  std::error_code error;
  const size_t size =
      read_bytes({buffer.data(), std::min(kReadSize, remaining_size_.value_or(kReadSize))}, error);
  if (error == asio::error::would_block) return false;
  if (remaining_size_) *remaining_size_ -= size;
  if (size > 0 && callbacks_.on_data) {
    is_inside_line_ = buffer[size - 1] != '\n';
    callbacks_.on_data(Bytes::copy_from({buffer.data(), size}));
  }
  if (error || remaining_size_ == 0U || (remaining_size_ && !has_data())) close();
  return descriptor_.is_open();
}

size_t OutputPipe::read_bytes(std::span<uint8_t> buffer, std::error_code& error) {
  if (!spool_) return descriptor_.read_some(asio::buffer(buffer.data(), buffer.size()), error);
  const ssize_t size = spool_->read_pipe(descriptor_.native_handle(), buffer);
  if (size > 0) return size;
  if (size < 0 && errno == EAGAIN) {
    error = asio::error::would_block;
  } else {
    error = asio::error::eof;
  }
  return 0;
}

bool OutputPipe::has_writer() {
  pollfd request{descriptor_.native_handle(), 0};
  return descriptor_.is_open() && ::poll(&request, 1, 0) == 0;
}

// Unlike FIONREAD, poll also sees the data that a terminal has not yet passed to its reader.
bool OutputPipe::has_data() {
  pollfd request{descriptor_.native_handle(), POLLIN};
  return ::poll(&request, 1, 0) > 0 && (request.revents & POLLIN) != 0;
}

}  // namespace banyan
