#include "cli/results/result_files.hpp"

#include <fmt/format.h>

#include <filesystem>

#include "cli/results/trace.hpp"
#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "os/io/liveness_lock.hpp"
#include "os/io/log_file.hpp"

namespace banyan::cli {

ResultFiles::ResultFiles(const RunRequest& request, const OutputFiles& output_files,
                         const TimeLimit& time_limit) {
  if (request.report_path) report.emplace("--report", *request.report_path, time_limit);
  if (request.trace_path) trace.emplace("--trace", *request.trace_path, time_limit);
  if (request.log_path) log.emplace("--log", *request.log_path, time_limit);
  if (log && std::filesystem::is_regular_file(*request.log_path)) {
    log_lock = os::acquire_liveness_lock(*request.log_path, os::kLogWriterLockId);
  }
  if (report) report->check_separate(output_files, trace);
  if (trace) trace->check_separate(output_files, log);
  if (log) log->check_separate(output_files, report);
}

void ResultFiles::truncate_files() {
  for (auto* file : {&report, &trace, &log}) {
    if (*file) (*file)->truncate_file();
  }
}

void record_refused_run(const RunRequest& request, const Outcome& outcome) {
  const auto replace_file = [&](std::string_view option_name,
                                const std::optional<std::string>& path,
                                const std::string& content) {
    if (!path || matches_output_pattern(request.job.stdout_pattern, *path) ||
        matches_output_pattern(request.job.stderr_pattern, *path)) {
      return;
    }
    try {
      ReportFile file(option_name, *path, {.duration = Duration(1), .start_time = {}});
      file.truncate_file();
      if (!content.empty()) file.write_content(content, [] { return true; });
    } catch (const ProgramError&) {
      return;  // a FIFO without a reader holds no earlier result
    } catch (const std::runtime_error& error) {
      print_diagnostic("banyan: {}\n", error.what());
    }
  };
  replace_file("--log", request.log_path, "");
  replace_file("--trace", request.trace_path, format_trace({}, {}, request.start_time));
  replace_file("--report", request.report_path,
               format_report({}, {}, {.outcome = outcome}, request.start_time));
}

}  // namespace banyan::cli
