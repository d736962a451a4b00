// Lets the watchdog complete the copy of a pipe to a file if the daemon exits or is killed. Each
// byte is in the pipe, in memory that the two share, or in the file.
#pragma once

#include <memory>
#include <span>

#include "os/io/file_descriptor.hpp"
#include "os/watchdog/spool_layout.hpp"

namespace banyan::os {

// One thread reads all streams, and one at a time appends to each. Destruction abandons the stream.
class PipeSpool {
 public:
  struct Options {
    uint64_t max_size_bytes = UINT64_MAX;  // of the stream
    // A later run would truncate this file in place, so it is not written after the lease's end.
    bool may_be_truncated = false;
  };

  // Watchdog calls it, before the daemon has a second thread.
  static void set_watchdog_socket(FileDescriptor socket);
  // `pipe` may be a terminal's master, and `file` is a regular file with O_APPEND. Returns nullptr
  // if there is no responsive watchdog or a resource is exhausted. Blocks, and is thread-safe.
  static std::shared_ptr<PipeSpool> create(int pipe, int file, const Options& options);

  PipeSpool(const PipeSpool&) = delete;
  PipeSpool& operator=(const PipeSpool&) = delete;
  ~PipeSpool();

  // As read(2) on the non-blocking `pipe`.
  ssize_t read_pipe(int pipe, std::span<uint8_t> buffer);
  // Makes the watchdog close its end too, so that the pipe's writers get EPIPE.
  void close_pipe();
  // These two enclose the append of the next byte_count bytes that read_pipe has returned.
  void begin_append(int file, size_t byte_count);
  void end_append();
  // Thread-safe and final: the watchdog must not write to the file.
  void abandon_stream();

 private:
  PipeSpool(uint32_t state_index, const Options& options);

  ssize_t read_source(int source, std::span<uint8_t> buffer);

  uint32_t state_index_;
  SpoolState& state_;
  bool uses_relay_ = false;
  bool can_splice_ = true;
};

}  // namespace banyan::os
