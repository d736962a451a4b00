// The parts of JobRunner and JobCoordinator for a rank whose wrapper outlives its program.
#include "core/job/job_coordinator.hpp"
#include "core/job/job_runner.hpp"

namespace banyan {

bool JobRunner::poll_ranks(JobId job_id, const IndexSet& ranks) {
  host_->poll_ranks(job_id, ranks);
  if (host_->has_terminating_rank(job_id, ranks)) return false;
  const Run* run = find_run(job_id);
  return run == nullptr || !run->programs || !run->programs->has_terminating_program(ranks);
}

void JobRunner::watch_program(JobId job_id, Rank rank, WrappedPrograms::Program program) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  if (!run->programs) {
    run->programs.emplace(tree_.mesh.get_scheduler(),
                          [this, run](Rank dead_rank) { report_program_end(*run, dead_rank); });
  }
  run->programs->add_program(rank, std::move(program));
}

// The failure policy applies at the wrapper's exit, so that a script can save its results.
void JobRunner::report_program_end(Run& run, Rank rank) {
  run.ranks_without_program.insert(rank);
  add_failure(run, {.job_id = run.job.id,
                    .dead_ranks = {{rank, 1}},
                    .rank = rank,
                    .exit_status = 1,
                    .cause = kProgramEndCause});
  job_table_.end_local_rank(run.job.id, rank, /*is_dead=*/true);
}

// Bypasses the batch of add_failure, which keeps only its first cause.
void JobRunner::replace_program_end(Run& run, const wire::RanksFailedT& failure) {
  report_failures(run);
  // A FailureAge report repeats the first event.
  auto first_failure = unpack_header<wire::RanksFailedT>(run.reported_events.front());
  if (first_failure && first_failure->rank == failure.rank &&
      first_failure->cause == kProgramEndCause) {
    first_failure->exit_status = failure.exit_status;
    first_failure->cause = failure.cause;
    run.reported_events.front() = make_frame(*first_failure);
  }
  report_event(run, make_frame(failure));
}

void JobCoordinator::replace_program_end(Run& run, const wire::RanksFailedT& report) {
  if (report.cause == kProgramEndCause ||
      !IndexSet::from_wire(report.dead_ranks).contains(report.rank)) {
    return;
  }
  const std::string provisional_cause =
      describe_failure(run, {.rank = report.rank, .cause = kProgramEndCause});
  std::string& reason = run.result.reason;
  if (!reason.ends_with(provisional_cause)) return;
  const std::string cause = describe_failure(run, report);
  reason.replace(reason.size() - provisional_cause.size(), provisional_cause.size(), cause);
  if (run.replaceable_cause) run.replaceable_cause = cause;
  run.result.exit_status = report.exit_status;
  save_record(run);
}

}  // namespace banyan
