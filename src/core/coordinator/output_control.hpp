// Passes a launcher's receipts to the nodes (core/job/stdio_relay.hpp).
//
// The announcements are transient, because a launcher asks each new root for a ResendOutput.
#pragma once

#include <span>

#include "core/coordinator/launcher_reporter.hpp"
#include "core/coordinator/run_table.hpp"

namespace banyan {

class OutputControl {
 public:
  OutputControl(ControlTree& tree, RunTable& runs, LauncherReporter& launcher)
      : tree_(tree), runs_(runs), launcher_(launcher) {}

  // Stops and resumes the ranks' output, for a launcher that does not keep up.
  void set_output_paused(bool is_paused);
  bool is_output_paused() const { return is_output_paused_; }
  // These three are for jobs with an output window.
  void acknowledge_output(std::span<const wire::OutputPosition> positions);
  void resend_output(JobId job_id);
  // Without is_blocked the launcher is gone, which the job's result says.
  void discard_output(JobId job_id, bool is_blocked);

 private:
  ControlTree& tree_;
  RunTable& runs_;
  LauncherReporter& launcher_;
  bool is_output_paused_ = false;
};

}  // namespace banyan
