#pragma once

#include <asio/io_context.hpp>
#include <functional>
#include <string>
#include <string_view>
#include <vector>

#include "cli/stdio/output_writer.hpp"
#include "core/base/scheduler.hpp"
#include "core/job/line_assembler.hpp"

namespace banyan::cli {

// The launcher's stdout and stderr, and its output files that are FIFOs: line assembly,
// backpressure and the handling of a stalled reader.
class Console {
 public:
  struct Callbacks {
    // While the queue is full, the caller must stop adding output.
    std::function<void(bool is_full)> on_backpressure;
    std::function<void(OutputStream, int error_number)> on_error;
    // The stall timeout has discarded output.
    std::function<void()> on_discarded;
    // The queue has become empty. It follows the on_error or on_discarded of its content.
    std::function<void()> on_drained = [] {};
  };

  Console(asio::io_context& context, Scheduler& scheduler, LineOptions options,
          Callbacks callbacks);

  // Returns the function that queues whole lines for the FIFO.
  std::function<void(std::string_view)> add_fifo(os::FileDescriptor file, std::string path,
                                                 std::function<void(int error_number)> on_error);
  // Empty `data` ends the source.
  void write_output(const OutputSource& source, std::string_view data);
  void end_job_sources(JobId job_id) { assembler_.end_job_sources(job_id); }
  void write_message(std::string_view message) { assembler_.add_message(message); }
  void write_table(std::string_view text) { assembler_.add_lines(text); }
  // On a terminal, shows `text` on stderr until the next output. Empty `text` erases it.
  void show_progress(std::string_view text);
  // Ends all sources, and calls on_flushed once everything is written or discarded.
  void flush_output(std::function<void()> on_flushed);
  bool is_drained() const { return writer_.get_queued_bytes() == 0; }
  uint64_t get_progress_marker() const { return writer_.get_progress_marker(); }
  // From now on, a stream whose reader has stalled is discarded, so that the launcher can exit.
  void enable_stall_timeout();
  // From now on, a slow reader counts as stalled too.
  void ignore_partial_writes() { ignores_partial_writes_ = true; }

 private:
  struct Destination {
    std::string name;
    std::function<void(int error_number)> on_error;
  };

  void update_backpressure();
  void handle_progress();
  void check_for_stall();

  Callbacks callbacks_;
  std::vector<Destination> destinations_;  // by OutputWriter::DestinationIndex
  OutputWriter writer_;
  LineAssembler assembler_;
  Timer stall_timer_;
  std::function<void()> on_flushed_;
  bool is_full_ = false;
  bool is_progress_shown_ = false;
  bool is_line_open_ = false;
  bool ignores_partial_writes_ = false;
  uint64_t checked_progress_marker_ = 0;
  int stalled_check_count_ = 0;
};

}  // namespace banyan::cli
