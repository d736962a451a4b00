// The part of JobRunner that decides when a local rank has died.
//
// A rank dies with its process, or with the process of a session that it has not finalized. That
// can be much earlier: a wrapper may go on to save results, and the kernel may dump core or free
// memory first. Such a death is reported at once, without a status. Its exit is then pending, and
// the root lets no failure end the job until it has arrived.
#include <fmt/format.h>

#include <csignal>
#include <cstring>

#include "core/base/invariant.hpp"
#include "core/job/job_failures.hpp"
#include "core/job/job_runner.hpp"

namespace banyan {
namespace {

std::string describe_exit(RankExit exit, bool is_unfinalized) {
  if (exit.signal_number == 0) {
    return fmt::format("exited with status {}{}", exit.exit_code,
                       is_unfinalized ? " before it finalized" : "");
  }
  const char* name = sigabbrev_np(exit.signal_number);
  return fmt::format("was killed by signal {}{}", exit.signal_number,
                     name == nullptr ? "" : fmt::format(" (SIG{})", name));
}

std::string describe_memory_shortage(RankExit exit) {
  if (!exit.is_out_of_memory) return "";
  if (exit.peak_memory_bytes == 0) return ": out of memory";
  return fmt::format(": out of memory, at a peak of {} MiB", exit.peak_memory_bytes >> 20);
}

// A failure never yields the exit status 0.
int get_failure_status(int exit_code) { return std::max(exit_code & 0xff, 1); }

}  // namespace

bool JobRunner::is_rank_terminating(JobId job_id, Rank rank) {
  const Run* run = find_run(job_id);
  return (run != nullptr && run->sessions.has_terminated(rank)) ||
         host_->has_terminating_rank(job_id, IndexSet::from_indexes({rank}));
}

void JobRunner::cancel_pending_exit(JobId job_id, Rank rank) {
  Run* run = find_run(job_id);
  if (run == nullptr || !run->events.has_pending_exit(rank)) return;
  run->events.remove_pending_exit(rank);
  report_death_without_status(*run, rank);
}

void JobRunner::on_rank_initialized(JobId job_id, Rank rank, RankInterface interface) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  // The next program of a dead rank would wait for peers that cannot join it.
  cancel_pending_exit(job_id, rank);
  run->sessions.open_session(rank, interface);
  if (interface == RankInterface::kPmi) schedule_notification_check(*run);
}

void JobRunner::on_rank_finalized(JobId job_id, Rank rank, RankInterface interface) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  host_->set_session_pid(job_id, rank, interface, 0);
  run->sessions.close_session(rank, interface, run->job.dead_ranks_epoch);
  if (interface == RankInterface::kLibbanyan) job_table_.finalize_local_rank(job_id, rank);
}

void JobRunner::report_pending_abort(const wire::AbortPendingT& abort) {
  if (Run* run = find_run(abort.job_id)) run->events.report_pending_abort(abort);
}

void JobRunner::on_rank_aborted(JobId job_id, Rank rank, int exit_code,
                                const std::string& message) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  run->events.record_abort_time();
  run->events.add_failure({.job_id = job_id,
                           .rank = rank,
                           .exit_status = get_failure_status(exit_code),
                           .cause = describe_abort(exit_code, message),
                           .ends_job = true});
}

// A script may run another MPI program after one that all ranks have left without MPI_Finalize. So
// the end of a PMI session is a death only if a fence counts on it, or survivors expect to be told.
void JobRunner::on_session_terminated(JobId job_id, Rank rank, RankInterface interface,
                                      bool has_successor) {
  Run* run = find_run(job_id);
  if (run == nullptr || run->job.dead_local_ranks.contains(rank)) return;
  run->sessions.record_termination(rank);
  const bool is_dead = interface == RankInterface::kLibbanyan ||
                       job_table_.get_entered_ranks(job_id).contains(rank) ||
                       (continues_after_deaths(run->job.spec) && !has_successor);
  if (is_dead) report_program_death(job_id, rank);
}

void JobRunner::report_program_death(JobId job_id, Rank rank) {
  Run* run = find_run(job_id);
  if (run == nullptr || run->job.dead_local_ranks.contains(rank)) return;
  check_invariant(!run->job.exited_local_ranks.contains(rank), "an exited rank has no session");
  run->events.add_pending_exit(rank);
  report_death_without_status(*run, rank);
  job_table_.mark_local_rank_dead(job_id, rank);
}

void JobRunner::on_rank_exited(JobId job_id, Rank rank, RankExit exit) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  merge_drained_votes(run->usage,
                      {.cpu_time_us = static_cast<uint64_t>(exit.cpu_time.count()),
                       .peak_memory_bytes = exit.peak_memory_bytes,
                       .largest_ranks = {{exit.peak_memory_bytes, rank, tree_.mesh.get_self()}}});
  end_rank(*run, rank, exit);
  // The steps of a script end with it. Their launchers may hold its output, and so delay the drain.
  if (run->job.spec.reserves_slots && exit.exit_code == 0 && exit.signal_number == 0 &&
      !run->end_signal_number) {
    tree_.reducer.cast_vote(get_job_vote_key(job_id), run->job.map.get_all_nodes(),
                            make_frame(wire::RanksExitedT{}));
  }
}

void JobRunner::on_rank_crashed(JobId job_id, Rank rank, RankExit exit) {
  Run* run = find_run(job_id);
  if (run == nullptr) return;
  on_core_dump_pending(job_id);
  end_rank(*run, rank, exit);
}

bool JobRunner::is_death_fatal(const Run& run, Rank rank) {
  const wire::FailurePolicy policy = run.job.spec.failure_policy;
  return policy == wire::FailurePolicy::Abort ||
         (policy == wire::FailurePolicy::Auto && !run.sessions.is_death_survivable(rank));
}

void JobRunner::report_death_without_status(Run& run, Rank rank) {
  run.events.add_failure({.job_id = run.job.id,
                          .dead_ranks = {{rank, 1}},
                          .rank = rank,
                          .exit_status = EXIT_FAILURE,
                          .cause = kUnknownExitCause,
                          .ends_job = is_death_fatal(run, rank)});
}

void JobRunner::end_rank(Run& run, Rank rank, RankExit exit) {
  if (run.job.exited_local_ranks.contains(rank)) return;
  const bool has_died = run.job.dead_local_ranks.contains(rank);
  const bool is_unfinalized = has_died || run.sessions.has_open_session(rank);
  const bool is_finalized = !is_unfinalized && run.sessions.has_initialized(rank);
  const int status =
      exit.signal_number == 0 ? exit.exit_code : kSignalStatusBase + exit.signal_number;
  const bool is_dead = exit.signal_number != 0 || is_unfinalized || (status != 0 && !is_finalized);
  // A report has only the status of its first failure.
  if (has_died && run.events.is_first_failed_rank(rank)) run.events.report_failures();
  run.events.remove_pending_exit(rank);
  // The signal that ends the job has killed a wrapper, whose status says nothing about the death.
  if (has_died && run.end_signal_number && !exit.is_out_of_memory &&
      (exit.signal_number == *run.end_signal_number || exit.signal_number == SIGKILL)) {
    report_death_without_status(run, rank);
  } else if (is_dead || status != 0) {
    wire::RanksFailedT failure{
        .job_id = run.job.id,
        .rank = rank,
        .exit_status = get_failure_status(status),
        .cause = describe_exit(exit, is_unfinalized) + describe_memory_shortage(exit),
        .ends_job = is_dead && is_death_fatal(run, rank)};
    if (is_dead) failure.dead_ranks.emplace_back(rank, 1);
    run.events.add_failure(std::move(failure));
  }
  if (!is_dead) run.finish_reporter.schedule_report();
  job_table_.end_local_rank(run.job.id, rank, is_dead);
}

}  // namespace banyan
