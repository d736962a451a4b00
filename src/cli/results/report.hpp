#pragma once

#include <chrono>
#include <fstream>
#include <string>

#include "cli/launch_plan.hpp"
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
  // Creates the file. Throws UsageError, so that a wrong path is refused before the launch.
  ReportFile(std::string_view option_name, std::string path);

  // Closes the file. Throws std::system_error.
  void write_content(const std::string& content);

 private:
  std::string path_;
  std::ofstream file_;
};

}  // namespace banyan::cli
