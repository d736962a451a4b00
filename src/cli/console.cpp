#include "cli/console.hpp"

#include <fmt/format.h>

namespace banyan::cli {
namespace {

constexpr size_t kMaxQueuedBytes = size_t{512} << 10;
constexpr Duration kStallCheckInterval = std::chrono::milliseconds(250);
constexpr Duration kStallTimeout = std::chrono::seconds(1);

}  // namespace

Console::Console(asio::io_context& context, Scheduler& scheduler, LineOptions options,
                 Callbacks callbacks)
    : callbacks_(std::move(callbacks)),
      writer_(context, {[this] { handle_progress(); }, callbacks_.on_error}),
      assembler_(options,
                 [this](OutputStream stream, std::string_view text) {
                   writer_.write_text(stream, text);
                   update_backpressure();
                 }),
      stall_timer_(scheduler) {}

void Console::write_output(const OutputSource& source, std::string_view data) {
  if (data.empty()) {
    assembler_.end_source(source);
  } else {
    assembler_.add_output(source, data);
  }
}

void Console::flush_output(std::function<void()> on_flushed) {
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
  if (on_flushed_ && writer_.get_queued_bytes() == 0) std::exchange(on_flushed_, nullptr)();
}

void Console::check_for_stall() {
  if (writer_.get_queued_bytes() == 0) return;
  if (++stalled_check_count_ * kStallCheckInterval <= kStallTimeout) return;
  if (const auto stream = writer_.discard_blocked_stream()) {
    write_message(fmt::format("{} is blocked; discarding its output", get_stream_name(*stream)));
    handle_progress();
  }
}

}  // namespace banyan::cli
