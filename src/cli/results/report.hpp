#pragma once

#include <chrono>
#include <string>

#include "cli/plan/launch_plan.hpp"
#include "cli/results/run_result.hpp"

namespace banyan::cli {

// Phase times are relative to `start_time`.
std::string format_report(const Placement& placement, const LaunchPlan& plan,
                          const RunResult& result,
                          std::chrono::steady_clock::time_point start_time);
// Of a detached job. It has no phases.
std::string format_report(const wire::JobFinishedT& result);

// The file of --report or --trace.
class ReportFile {
 public:
  // Opens or creates the file. Throws UsageError, so that a wrong path is refused before the
  // launch.
  ReportFile(std::string_view option_name, std::string path, const TimeLimit& time_limit = {});

  // Throws UsageError if this is also one of the other files.
  void check_separate(const OutputFiles& output_files,
                      const std::optional<ReportFile>& other) const;
  // Throws UsageError if the job's nodes have written this file.
  void check_separate(const wire::JobFinishedT& result) const;
  // Call it after the checks. Throws std::system_error.
  void truncate_file();
  // Closes the file. Throws std::runtime_error, also if it holds what another process has written.
  void write_content(const std::string& content, const StallHandler& on_stall = {});

 private:
  std::string option_name_;
  std::string path_;
  os::FileDescriptor file_;
};

}  // namespace banyan::cli
