// The part of JobCoordinator that ties a child job to its parent (docs/child-jobs.md).
//
// A child is a run like any other, whose spec has a `child`. Three rules hold for every such run:
// its parent finishes after it, the parent's end ends it, and the parent's signals reach it.
//
// A *spawned* child has no launcher of its own. It uses that of its *owner*, the nearest ancestor
// that has one. Its start is the answer to a SpawnRequest, and its failure is one of its parent.
#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <csignal>

#include "core/job/job_coordinator.hpp"

namespace banyan {
namespace {

// In JobFinished.children. Beyond it, only as many failed children are listed.
constexpr size_t kMaxListedChildCount = 64;
constexpr size_t kMaxListedProgramSize = 256;

JobId make_child_id(JobId owner_id, uint32_t index) {
  const std::array<uint64_t, 2> words{owner_id, index};
  return std::max<JobId>(XXH64(words.data(), sizeof(words), 0), 1);
}

std::string get_first_program(const wire::JobSpecT& spec) {
  return spec.programs.front()->arguments.front().substr(0, kMaxListedProgramSize);
}

std::string add_child_name(const wire::JobSpecT& spec, const std::string& text) {
  return fmt::format("child job {} ({}): {}", spec.child->index, get_first_program(spec), text);
}

}  // namespace

bool JobCoordinator::can_have_children(JobId job_id) const {
  const auto entry = runs_.find(job_id);
  if (entry == runs_.end()) return false;
  const Run& run = entry->second;
  return (run.phase == Phase::kStarting || run.phase == Phase::kRunning) && !run.is_finish_deferred;
}

bool JobCoordinator::is_request_open(NodeIndex origin, const wire::SpawnRequestT& request) const {
  const auto entry = runs_.find(request.job_id);
  if (entry == runs_.end() || tree_.mesh.get_view().dead_nodes.contains(origin)) return false;
  const auto& handled_requests = entry->second.family.handled_requests;
  const auto ids = handled_requests.find(origin);
  return ids == handled_requests.end() || !ids->second.contains(request.request_id);
}

IndexSet JobCoordinator::get_ended_ranks(JobId job_id) const {
  const Run& run = runs_.at(job_id);
  return run.failed_ranks | run.job.finished_ranks;
}

std::vector<JobId> JobCoordinator::list_spawned_jobs(JobId job_id) const {
  std::vector<JobId> job_ids{job_id};
  for (size_t index = 0; index < job_ids.size(); ++index) {
    for (const JobId child_id : runs_.at(job_ids[index]).family.child_ids) {
      const auto child = runs_.find(child_id);
      if (child != runs_.end() && is_spawned(child->second.job.spec)) job_ids.push_back(child_id);
    }
  }
  job_ids.erase(job_ids.begin());
  return job_ids;
}

void JobCoordinator::refuse_spawn_request(NodeIndex origin, const wire::SpawnRequestT& request,
                                          const std::string& reason) {
  Run& parent = runs_.at(request.job_id);
  parent.family.handled_requests[origin].insert(request.request_id);
  report_spawn_error(parent, request.rank, reason);
  save_record(parent);
  tree_.announcer.announce_frame(
      IndexSet::from_indexes({origin}),
      make_frame(wire::SpawnResultT{
          .job_id = request.job_id, .request_id = request.request_id, .error = reason}));
}

// An MPI library reports only an error code.
void JobCoordinator::report_spawn_error(Run& parent, Rank rank, const std::string& reason) {
  if (parent.phase == Phase::kEnding) return;
  add_warning(parent, fmt::format("rank {} cannot spawn: {}", rank, reason), {});
  send_warnings(parent);
}

JobId JobCoordinator::submit_spawned_job(wire::JobSpecT spec, Duration launch_timeout) {
  wire::ChildJobT& child = *spec.child;
  Run& parent = runs_.at(child.parent_run_id);
  Run& owner = runs_.at(child.owner_run_id);
  parent.family.handled_requests[child.parent_node].insert(child.request_id);
  do {
    child.index = ++owner.result.child_count;
    spec.job_id = make_child_id(owner.job.id, child.index);
  } while (runs_.contains(spec.job_id));
  if (&owner != &parent) save_record(owner);
  // A root that knows the child must know of the ended ranks whose slots it has.
  save_failures();
  const JobId job_id = spec.job_id;
  submit_job(std::move(spec), launch_timeout);
  return job_id;
}

JobCoordinator::Run* JobCoordinator::find_parent(const Run& run) {
  return run.job.spec.child ? find_run(run.job.spec.child->parent_run_id) : nullptr;
}

void JobCoordinator::attach_child(const Run& run) {
  Run* parent = find_parent(run);
  if (parent != nullptr && parent->family.child_ids.insert(run.job.id).second) save_record(*parent);
}

// A new root may not have restored all of them yet.
std::vector<JobCoordinator::Run*> JobCoordinator::list_children(const Run& run) {
  std::vector<Run*> children;
  for (const JobId child_id : run.family.child_ids) {
    if (Run* child = find_run(child_id)) children.push_back(child);
  }
  return children;
}

void JobCoordinator::end_children(JobId job_id, int signal_number) {
  const Run* run = find_run(job_id);
  if (run == nullptr) return;
  for (Run* child : list_children(*run)) {
    withdraw_child(*child, "its parent job has ended", signal_number);
  }
}

void JobCoordinator::withdraw_child(Run& run, const std::string& reason, int signal_number) {
  if (run.phase != Phase::kEnding) {
    run.family.is_withdrawn = run.failures.empty();
    add_root_failure(run, {.kind = wire::FailureKind::Request,
                           .exit_status = kSignalStatusBase + signal_number,
                           .text = reason,
                           .ends_job = true});
  }
  end_job(run, signal_number);
}

// The ranks of a child that no parent rank knows of would wait for a connection forever.
void JobCoordinator::withdraw_unclaimed_child(Run& run) {
  if (!is_spawned(run.job.spec) || run.family.is_claimed) return;
  withdraw_child(run, "the rank that requested it has died", SIGKILL);
}

// With the other failure policies, the requesting rank's death ends the parent, and so the child.
void JobCoordinator::withdraw_orphaned_child(Run& run) {
  const wire::JobSpecT& spec = run.job.spec;
  if (!has_parent_port(spec) || !continues_after_deaths(spec) || run.phase >= Phase::kEnding) {
    return;
  }
  const Run* parent = find_parent(run);
  if (parent == nullptr) return;
  // The parent may handle the loss of the node after the child does.
  const bool is_lost = tree_.mesh.get_view().dead_nodes.contains(spec.child->parent_node) &&
                       !parent->job.finished_ranks.contains(spec.child->parent_rank);
  if (!is_lost && !parent->failed_ranks.contains(spec.child->parent_rank)) return;
  const std::string reason = fmt::format(
      "ended because rank {} of its parent, which spawned it, has died; MPICH and Intel MPI would "
      "wait for that rank",
      spec.child->parent_rank);
  add_warning(run, reason, {});
  withdraw_child(run, reason, SIGTERM);
}

void JobCoordinator::handle_spawn_receipt(const wire::SpawnReceiptT& receipt) {
  Run* run = find_run(receipt.child_job_id);
  if (run == nullptr) return;
  if (!receipt.is_delivered) {
    withdraw_unclaimed_child(*run);
  } else if (!std::exchange(run->family.is_claimed, true)) {
    run->has_unsaved_failures = true;
  }
}

void JobCoordinator::send_spawn_result(const Run& run, wire::SpawnResultT result) {
  const wire::ChildJobT& child = *run.job.spec.child;
  result.job_id = child.parent_run_id;
  result.request_id = child.request_id;
  if (result.error.empty()) {
    result.child_job_id = run.job.id;
    result.map = run.job.spec.map;
  }
  tree_.announcer.announce_frame(IndexSet::from_indexes({child.parent_node}), make_frame(result));
}

void JobCoordinator::send_to_launcher(const Run& run, const Frame& frame) const {
  if (!is_spawned(run.job.spec)) {
    ports_.send_to_launcher(run.job.id, frame);
    return;
  }
  const JobId owner_id = get_owner_id(run.job);
  if (auto output = unpack_header<wire::RankOutputT>(frame)) {
    output->job_id = owner_id;
    output->child_job_id = run.job.id;
    output->child_index = run.job.spec.child->index;
    ports_.send_to_launcher(owner_id, make_frame(*output, frame.payload));
  } else if (const auto warning = unpack_header<wire::WarningT>(frame)) {
    ports_.send_to_launcher(
        owner_id, make_frame(wire::WarningT{.job_id = owner_id,
                                            .text = add_child_name(run.job.spec, warning->text)}));
  }
}

// Runs whenever the child's cause may have changed. A launch that has failed is only an error of
// the request. So is a child that was ended before it had failed: its parent has its own cause.
void JobCoordinator::pass_failure_to_parent(const Run& run, bool ends_parent) {
  Run* parent = find_parent(run);
  if (!is_spawned(run.job.spec) || parent == nullptr || run.family.is_withdrawn) return;
  const wire::JobFinishedT result = make_result(run);
  if (result.exit_status == 0) return;
  // Until the child has finished, a rank's failure during the launch may yield to a node's loss.
  if (!(run.phase == Phase::kFinished ? result : run.result).has_started) return;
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
  if (failure.ends_job && parent->phase != Phase::kEnding) {
    parent->failures.set_end_trigger(failure);
    parent->due_signal_number = SIGTERM;
  }
  apply_failure(*parent, failure, is_first);
  if (!is_first) save_record(*parent);
  end_failed_job_if_due(*parent);
}

// The run has its result, and is about to be erased.
void JobCoordinator::detach_child(const Run& run, const wire::JobFinishedT& result) {
  Run* parent = find_parent(run);
  if (parent == nullptr) return;
  if (is_spawned(run.job.spec)) {
    if (!run.result.has_started) answer_finished_child(run, *parent, result);
    record_child_result(run, *parent, result);
  } else {
    parent->result.child_cpu_time_us += result.cpu_time_us + result.child_cpu_time_us;
  }
  parent->result.may_have_live_ranks |= result.may_have_live_ranks;
  parent->family.child_ids.erase(run.job.id);
  save_record(*parent);
  // Not inline: the caller may be iterating over the runs.
  parent->child_timer.start({}, [this, parent] {
    if (parent->is_finish_deferred) finish_job(*parent);
  });
}

// The JobStarted vote has not come, or only after the run's end had begun.
void JobCoordinator::answer_finished_child(const Run& run, Run& parent,
                                           const wire::JobFinishedT& result) {
  wire::SpawnResultT answer{.error = result.reason, .rank_limits = run.family.rank_limits};
  if (result.exit_status != 0 && !result.has_started && !run.family.is_withdrawn &&
      answer.rank_limits.empty()) {
    report_spawn_error(parent, run.job.spec.child->parent_rank, result.reason);
  }
  send_spawn_result(run, std::move(answer));
}

void JobCoordinator::record_child_result(const Run& run, Run& parent,
                                         const wire::JobFinishedT& result) {
  Run& owner = runs_.at(get_owner_id(run.job));
  const wire::JobSpecT& spec = run.job.spec;
  parent.family.has_surviving_child |=
      result.has_started && !run.family.is_withdrawn && has_survivors(run);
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
  if (&owner != &parent) save_record(owner);
}

}  // namespace banyan
