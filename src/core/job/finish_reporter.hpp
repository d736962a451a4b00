// Reports to the root which local ranks of one job have exited successfully.
#pragma once

#include "core/control/control_tree.hpp"
#include "core/job/job_table.hpp"

namespace banyan {

class FinishReporter {
 public:
  // `tree` and `job` must outlive this object, whose destruction cancels pending reports.
  FinishReporter(ControlTree& tree, const Job& job) : tree_(tree), job_(job) {}

  // Call it after a rank has finished. One delayed report covers all ranks finished by then.
  void schedule_report();

 private:
  void schedule_relay();

  ControlTree& tree_;
  const Job& job_;
  uint64_t last_sequence_ = 0;
  Timer report_timer_{tree_.mesh.get_scheduler()};
  Timer relay_timer_{tree_.mesh.get_scheduler()};
};

}  // namespace banyan
