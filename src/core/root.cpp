#include "core/root.hpp"

namespace banyan {

void Root::recover_state(std::function<void()> on_records_restored,
                         std::function<void()> on_recovered) {
  control_tree.reducer.hold_ballots();
  control_tree.reporter.hold_reports();
  auto resume_jobs = [this, on_records_restored = std::move(on_records_restored),
                      on_recovered = std::move(on_recovered)] {
    on_records_restored();
    jobs.restore_jobs();
    fences.restart_fences();
    // Reports first: a job's last ballot must find all its failures recorded.
    control_tree.reporter.release_reports();
    control_tree.reducer.release_ballots();
    on_recovered();
  };
  control_tree.log_collector.collect_logs(
      [this, resume_jobs = std::move(resume_jobs)](const IndexSet& nodes) {
        control_tree.records.fetch_records(nodes, resume_jobs);
      });
}

}  // namespace banyan
