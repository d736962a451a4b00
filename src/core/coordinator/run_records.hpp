// The records that let a job outlive the root of a resident tree.
//
// The root saves a job's record before it announces what follows from a change. A new root repeats
// the announcement of the recorded phase, which nodes that have handled it ignore. Deaths are not
// recorded: nodes report theirs again, and the view names the rest.
//
// The StartJob of a job on one node does not wait for its commit. So a new root takes such a job as
// starting, and the node's vote tells it whether that still needs a StartJob. The exception is a
// job whose record says that its start is withheld: its StartJob does wait for the commit.
#pragma once

#include "core/coordinator/run_table.hpp"
#include "wire/job_record_generated.h"

namespace banyan {

struct RecordedRun {
  JobMap map;  // of its slots
  Duration age;
  Duration attempt_age;
};

class RunRecords {
 public:
  RunRecords(ControlTree& tree, JobTable& job_table, RunTable& runs)
      : tree_(tree), job_table_(job_table), runs_(runs) {}

  void save_record(JobRun& run);
  void save_failures();
  void erase_record(JobId job_id);

  std::optional<RecordedRun> find_recorded_run(JobId job_id) const;
  // Copies of the records, with their ages.
  std::vector<std::pair<wire::JobRecordT, Duration>> list_records() const;
  wire::JobSpecT get_spec(JobId job_id) const;
  // Restores all but the phase and the request to end, which need announcements and timers.
  void restore_state(JobRun& run, const wire::JobRecordT& record);

 private:
  ControlTree& tree_;
  JobTable& job_table_;
  RunTable& runs_;
};

}  // namespace banyan
