#include "cli/status/status_output.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "cli/status/rank_status_output.hpp"
#include "core/base/host_ranges.hpp"
#include "core/base/index_set.hpp"

namespace banyan::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr size_t kMaxNamedHostRangeCount = 8;

std::string format_set(std::span<const wire::IndexRange> ranges) {
  return IndexSet::from_wire(ranges).to_string();
}

Json convert_set(std::span<const wire::IndexRange> ranges) {
  return IndexSet::from_wire(ranges).to_vector();
}

std::vector<std::pair<std::string, IndexSet>> group_nodes(const wire::TreeStatusT& tree) {
  const IndexSet all_nodes({0, static_cast<uint32_t>(tree.hosts.size())});
  const IndexSet suspect_nodes = IndexSet::from_wire(tree.suspect_nodes) & all_nodes;
  const IndexSet dead_nodes = IndexSet::from_wire(tree.dead_nodes) & all_nodes;
  const IndexSet joining_nodes = IndexSet::from_wire(tree.joining_nodes) & all_nodes;
  const IndexSet nodes = all_nodes - joining_nodes - IndexSet::from_wire(tree.replaced_nodes);
  return {{"live", nodes - suspect_nodes - dead_nodes},
          {"suspect", suspect_nodes & nodes},
          {"dead", dead_nodes & nodes},
          {"drained", IndexSet::from_wire(tree.drained_nodes) & nodes},
          {"reserve", IndexSet::from_wire(tree.reserve_nodes) & nodes},
          {"joining", joining_nodes}};
}

// Indexed by node. A dead node has no slots, and one that is drained or in reserve no free ones.
struct Slots {
  std::vector<uint32_t> used_counts;
  std::vector<uint32_t> free_counts;
};

Slots count_slots(const wire::TreeStatusT& tree) {
  const IndexSet dead_nodes = IndexSet::from_wire(tree.dead_nodes);
  const IndexSet unused_nodes =
      IndexSet::from_wire(tree.drained_nodes) | IndexSet::from_wire(tree.reserve_nodes);
  Slots slots;
  for (uint32_t node = 0; node < std::min(tree.slot_counts.size(), tree.used_slot_counts.size());
       ++node) {
    const uint32_t used_count = dead_nodes.contains(node) ? 0 : tree.used_slot_counts[node];
    const bool is_open = !dead_nodes.contains(node) && !unused_nodes.contains(node);
    slots.used_counts.push_back(used_count);
    slots.free_counts.push_back(is_open ? std::max(tree.slot_counts[node], used_count) - used_count
                                        : 0);
  }
  return slots;
}

uint64_t sum_counts(const std::vector<uint32_t>& counts) {
  return std::accumulate(counts.begin(), counts.end(), uint64_t{0});
}

std::string format_nodes(const wire::TreeStatusT& tree) {
  if (tree.hosts.empty()) return fmt::format("  launching: {}\n", tree.launch_progress);
  std::string text;
  for (const auto& [state, nodes] : group_nodes(tree)) {
    if (nodes.empty() && state != "live" && state != "suspect" && state != "dead") continue;
    std::vector<std::string> hosts;
    for (const uint32_t node : nodes.to_vector()) hosts.push_back(tree.hosts[node]);
    text += fmt::format("  {:<15}{}", state + " nodes:", nodes.size());
    if (!nodes.empty()) {
      text += fmt::format(" ({}) on {}", nodes.to_string(),
                          format_host_ranges(hosts, kMaxNamedHostRangeCount));
    }
    text += '\n';
  }
  const Slots slots = count_slots(tree);
  text += fmt::format("  {:<15}{} used, {} free\n", "slots:", sum_counts(slots.used_counts),
                      sum_counts(slots.free_counts));
  if (tree.queue_store_failure.empty()) return text;
  return text + fmt::format("  {:<15}cannot be written, so no detached job starts: {}\n",
                            "queue store:", tree.queue_store_failure);
}

const wire::JobRanksT* find_ranks(const TreeSnapshot& snapshot, const wire::JobStatusT& job) {
  const auto& jobs = snapshot.ranks.jobs;
  const auto entry = std::ranges::find(jobs, job.run_id, &wire::JobRanksT::job_id);
  return entry == jobs.end() ? nullptr : entry->get();
}

std::string format_jobs(const TreeSnapshot& snapshot) {
  const wire::TreeStatusT& tree = snapshot.status;
  if (tree.jobs.empty()) return "  no jobs\n";
  constexpr std::string_view kRow = "  {:<20}  {:<9}  {:>6}  {:>7}  {:<11}  {}\n";
  std::string text = fmt::format(kRow, "JOB", "PHASE", "MEMBER", "RANKS", "NODES", "PROGRAM");
  for (const auto& job : tree.jobs) {
    text += fmt::format(kRow, job->job_id, job->phase, job->member_index, job->rank_count,
                        job->nodes.empty() ? "-" : format_set(job->nodes),
                        job->program + (job->is_detached ? " (detached)" : ""));
    if (job->child_index != 0) {
      text += fmt::format("    child job {}, spawned by job {}\n", job->child_index,
                          job->parent_job_id);
    }
    if (!job->dead_ranks.empty()) {
      text += fmt::format("    dead ranks: {}\n", format_set(job->dead_ranks));
    }
    for (const auto& fence : job->fences) {
      text += fmt::format("    the fence of ranks {} {}\n", format_set(fence->participants),
                          fence->missing_ranks.empty()
                              ? "is exchanging data"
                              : "waits for ranks " + format_set(fence->missing_ranks));
    }
    if (const auto* ranks = find_ranks(snapshot, *job)) {
      text += format_job_ranks(*ranks, tree.hosts);
    }
  }
  return text;
}

Json convert_job(const wire::JobStatusT& job) {
  Json fences = Json::array();
  for (const auto& fence : job.fences) {
    fences.push_back({{"participants", convert_set(fence->participants)},
                      {"missing_ranks", convert_set(fence->missing_ranks)}});
  }
  // The id is a string, because many JSON readers round 64-bit integers.
  return {
      {"job_id", std::to_string(job.job_id)},
      {"phase", job.phase},
      {"program", job.program},
      {"member_index", job.member_index},
      {"is_detached", job.is_detached},
      {"parent_job_id", job.child_index == 0 ? Json() : Json(std::to_string(job.parent_job_id))},
      {"child_index", job.child_index == 0 ? Json() : Json(job.child_index)},
      {"rank_count", job.rank_count},
      {"nodes", convert_set(job.nodes)},
      {"dead_ranks", convert_set(job.dead_ranks)},
      {"open_fences", fences}};
}

Json convert_tree(const TreeSnapshot& snapshot) {
  const wire::TreeStatusT& tree = snapshot.status;
  Json result{{"is_resident", tree.is_resident},
              {"root_host", tree.root_host},
              {"root_pid", tree.root_pid},
              {"launcher_pid", tree.is_resident ? Json() : Json(tree.launcher_pid)},
              {"launch_progress", tree.launch_progress},
              {"hosts", tree.hosts}};
  for (const auto& [state, nodes] : group_nodes(tree)) result[state + "_nodes"] = nodes.to_vector();
  const Slots slots = count_slots(tree);
  result["used_slot_count"] = sum_counts(slots.used_counts);
  result["free_slot_count"] = sum_counts(slots.free_counts);
  result["used_slots"] = slots.used_counts;
  result["free_slots"] = slots.free_counts;
  result["queue_store_failure"] =
      tree.queue_store_failure.empty() ? Json() : Json(tree.queue_store_failure);
  result["jobs"] = Json::array();
  for (const auto& job : tree.jobs) {
    Json& entry = result["jobs"].emplace_back(convert_job(*job));
    if (const auto* ranks = find_ranks(snapshot, *job)) add_job_ranks(*ranks, tree.hosts, entry);
  }
  return result;
}

}  // namespace

std::string format_status_table(std::span<const TreeSnapshot> trees) {
  std::vector<std::string> sections;
  for (const TreeSnapshot& snapshot : trees) {
    const wire::TreeStatusT& tree = snapshot.status;
    const std::string owner =
        tree.is_resident ? "resident tree" : fmt::format("banyan run (pid {})", tree.launcher_pid);
    sections.push_back(fmt::format("{}, root on {} (pid {})\n{}{}", owner, tree.root_host,
                                   tree.root_pid, format_nodes(tree), format_jobs(snapshot)));
  }
  return fmt::to_string(fmt::join(sections, "\n"));
}

std::string format_status_json(std::span<const TreeSnapshot> trees) {
  Json result{{"trees", Json::array()}};
  for (const TreeSnapshot& tree : trees) result["trees"].push_back(convert_tree(tree));
  // A program's name need not be UTF-8.
  return result.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace banyan::cli
