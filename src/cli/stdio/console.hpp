#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <string_view>

#include "cli/stdio/output_writer.hpp"
#include "core/base/scheduler.hpp"
#include "core/job/line_assembler.hpp"

namespace banyan::cli {

// The launcher's stdout and stderr: line assembly, backpressure and the handling of a stalled
// reader.
class Console {
 public:
  struct Callbacks {
    // While the queue is full, the caller must stop adding output.
    std::function<void(bool is_full)> on_backpressure;
    std::function<void(OutputStream, int error_number)> on_error;
  };

  Console(asio::io_context& context, Scheduler& scheduler, LineOptions options,
          Callbacks callbacks);

  // Empty `data` ends the source.
  void write_output(const OutputSource& source, std::string_view data);
  void write_message(std::string_view message) { assembler_.add_message(message); }
  void write_table(std::string_view text) { assembler_.add_lines(text); }
  // On a terminal, shows `text` on stderr until the next output. Empty `text` erases it.
  void show_progress(std::string_view text);
  // Ends all sources, and calls on_flushed once everything is written or discarded.
  void flush_output(std::function<void()> on_flushed);
  // From now on, a stream whose reader has stalled is discarded, so that the launcher can exit.
  void enable_stall_timeout();

 private:
  void update_backpressure();
  void handle_progress();
  void check_for_stall();

  Callbacks callbacks_;
  OutputWriter writer_;
  LineAssembler assembler_;
  Timer stall_timer_;
  std::function<void()> on_flushed_;
  bool is_full_ = false;
  bool is_progress_shown_ = false;
  bool is_line_open_ = false;
  int stalled_check_count_ = 0;
};

}  // namespace banyan::cli
