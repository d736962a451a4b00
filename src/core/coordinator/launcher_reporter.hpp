// Sends a run's phases, output, warnings and first failure to its launcher.
#pragma once

#include "core/coordinator/result_builder.hpp"
#include "core/coordinator/run_table.hpp"

namespace banyan {

// The start of the command of a spawned job, as in its owner's result.
std::string get_first_program(const wire::JobSpecT& spec);
std::string add_child_name(const wire::JobSpecT& spec, const std::string& text);

class LauncherReporter {
 public:
  LauncherReporter(RunTable& runs, const CoordinatorPorts& ports, const ResultBuilder& results)
      : runs_(runs), ports_(ports), results_(results) {}

  // For a spawned job, passes on only output and warnings, as frames of its owner.
  void send_to_launcher(const JobRun& run, const Frame& frame) const;
  void report_phase(JobId job_id, wire::Phase phase, std::string fence_label = {}) const;
  // Sends JobFailed if the job has a cause of failure.
  void report_failure(JobId job_id);
  void report_slow_end(JobRun& run) const;
  void add_warning(JobRun& run, const std::string& text, const IndexSet& nodes);
  void send_warnings(JobRun& run);

 private:
  RunTable& runs_;
  const CoordinatorPorts& ports_;
  const ResultBuilder& results_;
};

}  // namespace banyan
