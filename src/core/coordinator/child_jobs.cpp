#include "core/coordinator/child_jobs.hpp"

#include <fmt/format.h>
#include <xxhash.h>
#include <array>

#include "core/base/open_mpi_port.hpp"

namespace banyan {
namespace {

// In JobFinished.children. Beyond it, only as many failed children are listed.
constexpr size_t kMaxListedChildCount = 64;

JobId make_child_id(JobId owner_id, uint32_t index) {
  const std::array<uint64_t, 2> words{owner_id, index};
  return std::max<JobId>(XXH64(words.data(), sizeof(words), 0), 1);
}

}  // namespace

bool ChildJobs::can_have_children(JobId job_id) const {
  const JobRun* run = runs_.find_run(job_id);
  return run != nullptr &&
         (run->phase == RunPhase::kStarting || run->phase == RunPhase::kRunning) &&
         !run->is_finish_deferred;
}

bool ChildJobs::is_suspended(JobId job_id) const {
  const JobRun* run = runs_.find_run(job_id);
  return run != nullptr && run->is_suspended;
}

void ChildJobs::save_suspension(JobId job_id) {
  JobRun* run = runs_.find_run(job_id);
  if (run == nullptr) return;
  records_.save_record(*run);
  for (const JobRun* child : runs_.list_children(*run)) save_suspension(child->job.id);
}

bool ChildJobs::is_request_open(NodeIndex origin, const wire::SpawnRequestT& request) const {
  const JobRun* run = runs_.find_run(request.job_id);
  if (run == nullptr || tree_.mesh.get_view().dead_nodes.contains(origin)) return false;
  const auto& handled_requests = run->family.handled_requests;
  const auto ids = handled_requests.find(origin);
  return ids == handled_requests.end() || !ids->second.contains(request.request_id);
}

IndexSet ChildJobs::get_ended_ranks(JobId job_id) const {
  const JobRun& run = runs_.get_run(job_id);
  return run.failed_ranks | run.job.finished_ranks;
}

bool ChildJobs::may_dead_ranks_run(JobId owner_id) const {
  const auto awaits_lease = [this](JobId job_id) {
    const JobRun& run = runs_.get_run(job_id);
    return run.lease_timer.is_pending() || run.exit_report_timer.is_pending();
  };
  return awaits_lease(owner_id) || std::ranges::any_of(list_spawned_jobs(owner_id), awaits_lease);
}

std::vector<JobId> ChildJobs::list_spawned_jobs(JobId job_id) const {
  std::vector<JobId> job_ids{job_id};
  for (size_t index = 0; index < job_ids.size(); ++index) {
    for (const JobId child_id : runs_.get_run(job_ids[index]).family.child_ids) {
      const JobRun* child = runs_.find_run(child_id);
      if (child != nullptr && is_spawned(child->job.spec)) job_ids.push_back(child_id);
    }
  }
  job_ids.erase(job_ids.begin());
  return job_ids;
}

void ChildJobs::refuse_spawn_request(NodeIndex origin, const wire::SpawnRequestT& request,
                                     const std::string& reason) {
  JobRun& parent = runs_.get_run(request.job_id);
  parent.family.handled_requests[origin].insert(request.request_id);
  report_spawn_error(parent, request.rank, reason);
  records_.save_record(parent);
  tree_.announcer.announce_frame(
      IndexSet::from_indexes({origin}),
      make_frame(wire::SpawnResultT{
          .job_id = request.job_id, .request_id = request.request_id, .error = reason}));
}

// An MPI library reports only an error code.
void ChildJobs::report_spawn_error(JobRun& parent, Rank rank, const std::string& reason) {
  if (parent.phase == RunPhase::kEnding) return;
  launcher_.add_warning(parent, fmt::format("rank {} cannot spawn: {}", rank, reason), {});
  launcher_.send_warnings(parent);
}

JobId ChildJobs::submit_spawned_job(wire::JobSpecT spec, Duration launch_timeout) {
  wire::ChildJobT& child = *spec.child;
  JobRun& parent = runs_.get_run(child.parent_run_id);
  JobRun& owner = runs_.get_run(child.owner_run_id);
  parent.family.handled_requests[child.parent_node].insert(child.request_id);
  do {
    child.index = ++owner.result.child_count;
    spec.job_id = make_child_id(owner.job.id, child.index);
  } while (runs_.has_run(spec.job_id));
  if (&owner != &parent) records_.save_record(owner);
  // A root that knows the child must know of the ended ranks whose slots it has.
  records_.save_failures();
  const JobId job_id = spec.job_id;
  ports_.submit_job(std::move(spec), launch_timeout);
  return job_id;
}

void ChildJobs::attach_child(const JobRun& run) {
  JobRun* parent = runs_.find_parent(run);
  if (parent != nullptr && parent->family.child_ids.insert(run.job.id).second) {
    records_.save_record(*parent);
  }
}

void ChildJobs::end_children(JobId job_id, int signal_number) {
  const JobRun* run = runs_.find_run(job_id);
  if (run == nullptr) return;
  for (JobRun* child : runs_.list_children(*run)) {
    withdraw_child(*child, "its parent job has ended", signal_number);
  }
}

void ChildJobs::withdraw_child(JobRun& run, const std::string& reason, int signal_number) const {
  if (run.phase != RunPhase::kEnding) {
    run.family.is_withdrawn = run.failures.empty();
    ports_.add_root_failure(run, {.kind = wire::FailureKind::Request,
                                  .exit_status = kSignalStatusBase + signal_number,
                                  .text = reason,
                                  .ends_job = true});
  }
  ports_.end_job(run, signal_number);
}

// The ranks of a child that no parent rank knows of would wait for a connection forever.
void ChildJobs::withdraw_unclaimed_child(JobRun& run) const {
  if (!is_spawned(run.job.spec) || run.family.is_claimed) return;
  withdraw_child(run, "the rank that requested it has died", SIGKILL);
}

// With the other failure policies, the requesting rank's death ends the parent, and so the child.
void ChildJobs::withdraw_orphaned_child(JobRun& run) {
  const wire::JobSpecT& spec = run.job.spec;
  if (!has_parent_port(spec) || !continues_after_deaths(spec) || run.phase >= RunPhase::kEnding) {
    return;
  }
  const JobRun* parent = runs_.find_parent(run);
  if (parent == nullptr) return;
  // The parent may handle the loss of the node after the child does.
  const bool is_lost = tree_.mesh.get_view().dead_nodes.contains(spec.child->parent_node) &&
                       !parent->job.finished_ranks.contains(spec.child->parent_rank);
  if (!is_lost && !parent->failed_ranks.contains(spec.child->parent_rank)) return;
  const std::string reason = fmt::format(
      "ended because rank {} of its parent, which spawned it, has died; MPICH and Intel MPI would "
      "wait for that rank",
      spec.child->parent_rank);
  launcher_.add_warning(run, reason, {});
  withdraw_child(run, reason, SIGTERM);
}

// Only the node of rank 0 knew that the child's other ranks were still in MPI_Init.
void ChildJobs::withdraw_unconnected_child(JobRun& run, const IndexSet& lost_nodes) const {
  const wire::JobSpecT& spec = run.job.spec;
  if (is_spawned(spec) && continues_after_deaths(spec) && run.phase == RunPhase::kRunning &&
      !run.family.is_connected && lost_nodes.contains(run.job.map.get_node(0)) &&
      !run.failed_ranks.contains(run.job.map.get_all_ranks()) &&
      !find_parent_port(spec.programs.front()->environment).empty()) {
    withdraw_child(run, kUnconnectedChildReason, SIGTERM);
  }
}

void ChildJobs::handle_connection(JobId child_id) {
  JobRun* run = runs_.find_run(child_id);
  if (run != nullptr && !std::exchange(run->family.is_connected, true)) records_.save_record(*run);
}

void ChildJobs::handle_spawn_receipt(const wire::SpawnReceiptT& receipt) {
  JobRun* run = runs_.find_run(receipt.child_job_id);
  if (run == nullptr) return;
  if (!receipt.is_delivered) {
    withdraw_unclaimed_child(*run);
  } else if (!std::exchange(run->family.is_claimed, true)) {
    run->has_unsaved_failures = true;
  }
}

void ChildJobs::send_spawn_result(const JobRun& run, wire::SpawnResultT result) {
  const wire::ChildJobT& child = *run.job.spec.child;
  result.job_id = child.parent_run_id;
  result.request_id = child.request_id;
  if (result.error.empty()) {
    result.child_job_id = run.job.id;
    result.map = run.job.spec.map;
  }
  tree_.announcer.announce_frame(IndexSet::from_indexes({child.parent_node}), make_frame(result));
}

// Runs whenever the child's cause may have changed. A launch that has failed is only an error of
// the request. So is a child that was ended before it had failed: its parent has its own cause.
void ChildJobs::pass_failure_to_parent(const JobRun& run, bool ends_parent) {
  JobRun* parent = runs_.find_parent(run);
  if (!is_spawned(run.job.spec) || parent == nullptr || run.family.is_withdrawn) return;
  const wire::JobFinishedT result = results_.make_result(run);
  if (result.exit_status == 0) return;
  // Until the child has finished, a rank's failure during the launch may yield to a node's loss.
  if (!(run.phase == RunPhase::kFinished ? result : run.result).has_started) return;
  const wire::FailureT failure{
      .kind = wire::FailureKind::Child,
      .exit_status = result.exit_status,
      .text = !run.failures.empty() && run.failures.get_cause().kind == wire::FailureKind::Child
                  ? result.reason
                  : add_child_name(run.job.spec, result.reason),
      .nodes = result.cause_nodes,
      .rank = run.job.spec.child->index,
      .ends_job = ends_parent && !does_parent_outlive(run.job.spec)};
  const bool is_first = parent->failures.empty();
  const bool is_own_term = result.failure_time.term() == tree_.mesh.get_view().get_term();
  parent->failures.add_child_failure(
      failure,
      is_own_term ? TimePoint(Duration(result.failure_time.time_us())) : parent->creation_time);
  if (failure.ends_job && parent->phase != RunPhase::kEnding) {
    parent->failures.set_end_trigger(failure);
    parent->due_signal_number = SIGTERM;
  }
  ports_.apply_failure(*parent, failure, is_first);
  if (!is_first) records_.save_record(*parent);
  ports_.end_failed_job_if_due(*parent);
}

// The run has its result, and is about to be erased.
void ChildJobs::detach_child(const JobRun& run, const wire::JobFinishedT& result) {
  JobRun* parent = runs_.find_parent(run);
  if (parent == nullptr) return;
  if (is_spawned(run.job.spec)) {
    if (!run.result.has_started) answer_finished_child(run, *parent, result);
    record_child_result(run, *parent, result);
  } else {
    parent->result.child_cpu_time_us += result.cpu_time_us + result.child_cpu_time_us;
  }
  parent->result.may_have_live_ranks |= result.may_have_live_ranks;
  parent->family.child_ids.erase(run.job.id);
  records_.save_record(*parent);
  // Not inline: the caller may be iterating over the runs.
  parent->child_timer.start({}, [this, parent] {
    if (parent->is_finish_deferred) ports_.finish_job(*parent);
  });
}

// The JobStarted vote has not come, or only after the run's end had begun.
void ChildJobs::answer_finished_child(const JobRun& run, JobRun& parent,
                                      const wire::JobFinishedT& result) {
  wire::SpawnResultT answer{.error = result.reason, .rank_limits = run.family.rank_limits};
  if (result.exit_status != 0 && !result.has_started && !run.family.is_withdrawn &&
      answer.rank_limits.empty()) {
    report_spawn_error(parent, run.job.spec.child->parent_rank, result.reason);
  }
  send_spawn_result(run, std::move(answer));
}

void ChildJobs::record_child_result(const JobRun& run, JobRun& parent,
                                    const wire::JobFinishedT& result) {
  JobRun& owner = runs_.get_run(get_owner_id(run.job));
  const wire::JobSpecT& spec = run.job.spec;
  parent.family.has_surviving_child |=
      result.has_started && !run.family.is_withdrawn && run.has_survivors();
  owner.result.child_cpu_time_us += result.cpu_time_us;
  for (const std::string& warning : result.warnings) {
    owner.warnings.add_line(add_child_name(spec, warning));
  }
  auto& children = owner.result.children;
  if (children.size() < (result.exit_status == 0 ? 1 : 2) * kMaxListedChildCount) {
    children.push_back(
        wire::ChildResultT{.index = spec.child->index,
                           .parent_index = &parent == &owner ? 0 : parent.job.spec.child->index,
                           .parent_rank = spec.child->parent_rank,
                           .program = get_first_program(spec),
                           .rank_count = result.rank_count,
                           .nodes = run.job.map.get_all_nodes().to_wire(),
                           .has_started = result.has_started || result.exit_status == 0,
                           .exit_status = result.exit_status,
                           .reason = result.reason,
                           .dead_ranks = result.dead_ranks});
  }
  if (&owner != &parent) records_.save_record(owner);
}

}  // namespace banyan
