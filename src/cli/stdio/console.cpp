#include "cli/stdio/console.hpp"

#include <fmt/format.h>
#include <sys/ioctl.h>
#include <unistd.h>

namespace banyan::cli {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{512} << 10;
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kStallTimeout = std::chrono::seconds(1);

}  // namespace

Console::Console(asio::io_context& context, Scheduler& scheduler, LineOptions options,
                 Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      writer_(context, {[this] { handle_progress(); },
                        [this](size_t index, int error_number) {
                          destinations_[index].on_error(error_number);
                        }}),
      assembler_(options,
                 [this](OutputStream stream, std::string_view text) {
                   show_progress({});
                   is_line_open_ = !text.ends_with('\n');
                   writer_.write_text(stream, text);
                   update_backpressure();
                 }),
      stall_timer_(scheduler) {
  for (const OutputStream stream : {kStdout, kStderr}) {
    destinations_.push_back(
        {std::string(get_stream_name(stream)), std::bind_front(callbacks_.on_error, stream)});
  }
}

std::function<void(std::string_view)> Console::add_fifo(
    os::FileDescriptor file, std::string path, std::function<void(int error_number)> on_error) {
  destinations_.push_back({std::move(path), std::move(on_error)});
  return [this, index = writer_.add_destination(std::move(file))](std::string_view text) {
    writer_.write_text(index, text);
    update_backpressure();
  };
}

void Console::write_output(const OutputSource& source, std::string_view data) {
  if (data.empty()) {
    assembler_.end_source(source);
  } else {
    assembler_.add_output(source, data);
  }
}

void Console::show_progress(std::string_view text) {
  constexpr size_t kDefaultColumnCount = 80;
  if (std::exchange(is_progress_shown_, false)) writer_.write_text(kStderr, "\r\033[K");
  winsize size{};
  if (text.empty() || is_line_open_ || ::ioctl(STDERR_FILENO, TIOCGWINSZ, &size) != 0) return;
  if (const pid_t group = ::tcgetpgrp(STDERR_FILENO); group > 0 && group != ::getpgrp()) return;
  // A line that wraps could not be erased.
  const size_t column_count = size.ws_col == 0 ? kDefaultColumnCount : size.ws_col;
  writer_.write_text(kStderr, fmt::format("banyan: {}", text).substr(0, column_count - 1));
  is_progress_shown_ = true;
}

void Console::flush_output(std::function<void()> on_flushed) {
  show_progress({});
  assembler_.end_all_sources();
  on_flushed_ = std::move(on_flushed);
  if (writer_.get_queued_bytes() == 0) handle_progress();
}

void Console::enable_stall_timeout() {
  stall_timer_.start_unless_pending(kStallCheckInterval, [this] {
    enable_stall_timeout();
    check_for_stall();
  });
}

void Console::update_backpressure() {
  const bool is_full = writer_.get_queued_bytes() > kMaxQueuedBytes;
  if (std::exchange(is_full_, is_full) != is_full) callbacks_.on_backpressure(is_full);
}

void Console::handle_progress() {
  stalled_check_count_ = 0;
  update_backpressure();
  if (!is_drained()) return;
  callbacks_.on_drained();
  if (on_flushed_) std::exchange(on_flushed_, nullptr)();
}

void Console::check_for_stall() {
  if (writer_.get_queued_bytes() == 0) return;
  const uint64_t progress_marker = writer_.get_progress_marker();
  if (std::exchange(checked_progress_marker_, progress_marker) != progress_marker &&
      !ignores_partial_writes_) {
    stalled_check_count_ = 0;
  }
  if (++stalled_check_count_ * kStallCheckInterval <= kStallTimeout) return;
  if (const auto index = writer_.discard_blocked_destination()) {
    write_message(fmt::format("{} is blocked; discarding its output", destinations_[*index].name));
    callbacks_.on_discarded();
    handle_progress();
  }
}

}  // namespace banyan::cli
