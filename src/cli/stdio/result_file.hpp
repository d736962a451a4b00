// The files that the launcher writes: --output, --error, --report, --trace and --log. Any of them
// may be a FIFO, whose reader must not keep the launcher past the time limit or a termination
// signal.
#pragma once

#include <chrono>
#include <functional>
#include <string>
#include <string_view>

#include "core/base/scheduler.hpp"
#include "os/io/io.hpp"

namespace banyan::cli {

// --time-limit, counted from the construction.
struct TimeLimit {
  Duration get_elapsed_time() const {
    return std::chrono::floor<Duration>(std::chrono::steady_clock::now() - start_time);
  }
  bool has_expired() const { return duration != Duration{} && get_elapsed_time() >= duration; }

  Duration duration{};  // 0: none
  std::chrono::steady_clock::time_point start_time = std::chrono::steady_clock::now();
};

// Opens or creates a file. If the launcher's stdout or stderr already is that file, it returns
// a duplicate instead, so that neither overwrites the other. Sets errno on failure. Waits for a
// FIFO's reader, and throws ProgramError at the time limit or a termination signal. Throws
// UsageError for a tree's file or event log.
os::FileDescriptor open_result_file(const std::string& path, const TimeLimit& time_limit);
// Whether `descriptor` is the regular file of the launcher's stdout or stderr.
bool is_standard_stream(int descriptor);
// Truncates a regular file, unless is_standard_stream. Sets errno on failure.
bool truncate_result_file(int descriptor);

using os::StallHandler;

}  // namespace banyan::cli
