#include "cli/stdio/input_forwarder.hpp"

#include <unistd.h>

#include <csignal>
#include <thread>

#include "os/io/io.hpp"

namespace banyan::cli {
namespace {

constexpr size_t kChunkSize = size_t{64} << 10;
constexpr size_t kWindowSize = size_t{512} << 10;
constexpr std::chrono::milliseconds kForegroundPollInterval{100};

void copy_input(const os::FileDescriptor& destination,
                const std::shared_ptr<std::atomic<int>>& error_number) {
  // With SIGTTIN blocked, a read of the terminal from the background fails with EIO instead of
  // stopping the process.
  sigset_t all_signals;
  sigfillset(&all_signals);
  ::pthread_sigmask(SIG_BLOCK, &all_signals, nullptr);
  const bool is_terminal = ::isatty(STDIN_FILENO) != 0;
  std::array<char, kChunkSize> buffer;
  while (true) {
    const ssize_t size = ::read(STDIN_FILENO, buffer.data(), buffer.size());
    if (size > 0) {
      if (os::write_fully(destination.get(), {buffer.data(), static_cast<size_t>(size)}) != 0) {
        return;
      }
    } else if (size < 0 && (errno == EAGAIN || errno == EINTR)) {
      os::wait_until_readable(STDIN_FILENO, std::chrono::hours(1));
    } else if (size < 0 && errno == EIO && ::tcgetpgrp(STDIN_FILENO) > 0) {
      std::this_thread::sleep_for(kForegroundPollInterval);
    } else {
      // A terminal's hangup is the end of its input.
      if (size < 0 && !is_terminal) *error_number = errno;
      return;
    }
  }
}

}  // namespace

InputForwarder::InputForwarder(asio::io_context& context, std::function<void(Bytes)> send_input,
                               std::function<void(int)> on_error)
    : socket_(context),
      send_input_(std::move(send_input)),
      on_error_(std::move(on_error)),
      buffer_(kChunkSize) {
  auto [read_end, write_end] = os::create_socket_pair();
  socket_.assign(read_end.release());
  std::thread(copy_input, std::move(write_end), error_number_).detach();
  read_input();
}

void InputForwarder::acknowledge_bytes(size_t size_bytes) {
  unacknowledged_bytes_ -= std::min(size_bytes, unacknowledged_bytes_);
  read_input();
}

void InputForwarder::read_input() {
  if (is_reading_ || unacknowledged_bytes_ >= kWindowSize) return;
  is_reading_ = true;
  socket_.async_read_some(asio::buffer(buffer_), [this](const std::error_code& error, size_t size) {
    unacknowledged_bytes_ += size;
    if (error && *error_number_ != 0) on_error_(*error_number_);
    send_input_(Bytes::copy_from({buffer_.data(), size}));
    if (error) return;
    is_reading_ = false;
    read_input();
  });
}

}  // namespace banyan::cli
