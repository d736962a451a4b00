#include "daemon/root/job_queue.hpp"

#include <fmt/format.h>

#include <set>

#include "core/job/slot_allocation.hpp"

namespace banyan {
namespace {

using std::chrono::milliseconds;

constexpr size_t kMaxQueuedJobCount = 4096;

}  // namespace

JobQueue::Entry::Entry(const wire::JobSpecT& spec, Duration launch_timeout, Scheduler& scheduler)
    : spec(spec),
      shape(JobMap::from_blocks(spec.map).value_or(JobMap{})),
      launch_timeout(launch_timeout),
      submission_time(scheduler.get_time()),
      time_limit_timer(scheduler) {}

JobQueue::JobQueue(Root& root, std::vector<uint32_t> slot_counts, Callbacks callbacks)
    : root_(root),
      mesh_(root.control_tree.mesh),
      slot_counts_(std::move(slot_counts)),
      callbacks_(std::move(callbacks)),
      admission_timer_(mesh_.get_scheduler()) {
  std::ranges::replace(slot_counts_, 0U, kMaxRanksPerNode);
  mesh_.add_view_observer([this](const IndexSet& newly_dead_nodes) {
    if (!newly_dead_nodes.empty()) refuse_oversized_jobs();
  });
}

void JobQueue::add_job(const wire::JobSpecT& spec, Duration launch_timeout,
                       bool prefers_own_nodes) {
  const JobId job_id = spec.job_id;
  Entry& entry = entries_.emplace_back(spec, launch_timeout, mesh_.get_scheduler());
  if (refuse_if_oversized(entry)) return;
  if (spec.time_limit_ms != 0) {
    entry.time_limit_timer.start(milliseconds(spec.time_limit_ms), [this, job_id] {
      abort_job({.job_id = job_id,
                 .exit_status = kTimeLimitStatus,
                 .reason = fmt::format("{} while the job was queued", kTimeLimitReason)});
    });
  }
  admit_jobs(prefers_own_nodes && entries_.size() == 1);
  if (entries_.size() > kMaxQueuedJobCount) {
    abort_job({.job_id = job_id,
               .exit_status = kLaunchFailureStatus,
               .reason = fmt::format("the tree's queue is full ({} jobs)", kMaxQueuedJobCount)});
  } else if (!entries_.empty()) {
    callbacks_.send_to_launcher(
        job_id, make_frame(wire::WarningT{
                    .job_id = job_id,
                    .text = fmt::format("waiting for free slots (position {} in the queue)",
                                        entries_.size())}));
  }
}

void JobQueue::abort_job(const wire::AbortJobT& request) {
  const auto is_requested = [&](const Entry& entry) { return entry.spec.job_id == request.job_id; };
  if (entries_.remove_if(is_requested) == 0) return;
  schedule_admission();
  callbacks_.send_to_launcher(
      request.job_id,
      make_frame(wire::JobFinishedT{
          .job_id = request.job_id, .exit_status = request.exit_status, .reason = request.reason}));
}

void JobQueue::schedule_admission() {
  if (!entries_.empty()) admission_timer_.start_unless_pending({}, [this] { admit_jobs(); });
}

void JobQueue::append_statuses(wire::TreeStatusT& status) const {
  for (const Entry& entry : entries_) status.jobs.push_back(make_job_status(entry.spec, "queued"));
}

void JobQueue::admit_jobs(bool prefers_own_nodes) {
  while (!entries_.empty()) {
    Entry& entry = entries_.front();
    auto blocks = choose_nodes(entry.shape, prefers_own_nodes);
    if (!blocks) return;
    wire::JobSpecT spec = std::move(entry.spec);
    spec.map = std::move(*blocks);
    reduce_time_limit(spec, mesh_.get_scheduler().get_time() - entry.submission_time);
    const Duration launch_timeout = entry.launch_timeout;
    entries_.pop_front();
    callbacks_.on_admitted(spec.job_id);
    root_.jobs.submit_job(spec, launch_timeout);
  }
}

void JobQueue::refuse_oversized_jobs() {
  for (auto entry = entries_.begin(); entry != entries_.end();) refuse_if_oversized(*entry++);
}

bool JobQueue::refuse_if_oversized(const Entry& entry) {
  const std::vector<uint32_t> slot_counts = get_live_slot_counts();
  if (allocate_slots(entry.shape, slot_counts)) return false;
  abort_job({.job_id = entry.spec.job_id,
             .exit_status = kLaunchFailureStatus,
             .reason = fmt::format("{} rank(s) on {} node(s) do not fit in the tree, which has {} "
                                   "live node(s) with at most {} slot(s) each",
                                   entry.shape.get_rank_count(), entry.shape.get_all_nodes().size(),
                                   slot_counts.size() - std::ranges::count(slot_counts, 0U),
                                   std::ranges::max(slot_counts))});
  return true;
}

std::vector<uint32_t> JobQueue::get_live_slot_counts() const {
  std::vector<uint32_t> counts = slot_counts_;
  for (const NodeIndex node : mesh_.get_view().dead_nodes.to_vector()) counts.at(node) = 0;
  return counts;
}

// Prefers the least loaded nodes, so that the loss of a node costs as few jobs as possible.
// Suspects come last.
std::optional<std::vector<wire::MapBlock>> JobQueue::choose_nodes(const JobMap& shape,
                                                                  bool prefers_own_nodes) const {
  std::vector<uint32_t> costs(slot_counts_.size());
  for (const auto& [job_id, job] : root_.job_table.get_jobs()) add_rank_counts(job.map, costs);
  const IndexSet suspects = root_.jobs.get_silent_nodes();
  std::vector<uint32_t> free_counts = get_live_slot_counts();
  for (NodeIndex node = 0; node < costs.size(); ++node) {
    free_counts[node] -= std::min(free_counts[node], costs[node]);
    costs[node] = prefers_own_nodes && shape.get_all_nodes().contains(node) ? 0 : costs[node] + 1;
    if (suspects.contains(node)) costs[node] = UINT32_MAX;
  }
  std::vector<uint32_t> usable_counts(costs.size());
  for (const uint32_t max_cost : std::set(costs.begin(), costs.end())) {
    for (NodeIndex node = 0; node < costs.size(); ++node) {
      if (costs[node] == max_cost) usable_counts[node] = free_counts[node];
    }
    if (auto blocks = allocate_slots(shape, usable_counts)) return blocks;
  }
  return std::nullopt;
}

}  // namespace banyan
