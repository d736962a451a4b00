#pragma once

#include <optional>

#include "cli/request/run_request.hpp"
#include "cli/results/report.hpp"

namespace banyan::cli {

// The files of --report, --trace and --log.
struct ResultFiles {
  // Opens them without truncation. Throws UsageError, also if two of them, or one of them and one
  // of output_files, are the same file, and ProgramError.
  ResultFiles(const RunRequest& request, const OutputFiles& output_files,
              const TimeLimit& time_limit);

  // Throws std::system_error.
  void truncate_files();

  std::optional<ReportFile> report;
  std::optional<ReportFile> trace;
  std::optional<ReportFile> log;
  os::FileDescriptor log_lock;  // for `log --follow`
};

// For a run that has failed before its launch: replaces the results of an earlier run. It waits for
// no FIFO, and prints its own errors.
void record_refused_run(const RunRequest& request, const Outcome& outcome);

}  // namespace banyan::cli
