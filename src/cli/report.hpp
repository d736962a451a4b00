#pragma once

#include <chrono>
#include <fstream>
#include <string>

#include "cli/launch_plan.hpp"
#include "cli/run_result.hpp"

namespace banyan::cli {

// The JSON file of --report.
class ReportFile {
 public:
  // Creates the file. Throws UsageError, so that a wrong path is refused before the launch.
  explicit ReportFile(std::string path);

  // Phase times are relative to `start_time`. Throws std::system_error.
  void write_report(const Placement& placement, const LaunchPlan& plan, const RunResult& result,
                    std::chrono::steady_clock::time_point start_time);

 private:
  std::string path_;
  std::ofstream file_;
};

}  // namespace banyan::cli
