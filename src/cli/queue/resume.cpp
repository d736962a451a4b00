#include "cli/queue/resume.hpp"

#include <algorithm>
#include <filesystem>

#include "cli/queue/resumed_allocation.hpp"
#include "cli/resident/event_log.hpp"
#include "cli/resident/live_nodes_file.hpp"
#include "cli/resident/tree_client.hpp"
#include "cli/resident/tree_end.hpp"
#include "cli/text/usage_error.hpp"
#include "core/base/host_ranges.hpp"
#include "os/io/liveness_lock.hpp"
#include "queue_store/file_names.hpp"

namespace banyan::cli {
namespace {

// Longer than a failover and an outage.
constexpr std::chrono::seconds kProbeTimeout{6};
constexpr size_t kMaxHostRangeCount = 16;

// Turns the store's errors into UsageError.
auto read_store(const auto& read) {
  try {
    return read();
  } catch (const std::runtime_error& error) {
    throw UsageError("--resume: {}. Nothing has been changed", error.what());
  }
}

// The tree file, unless it is missing or empty. It must be that of one of the queue's trees.
std::optional<TreeFile> find_tree_file(const std::string& tree_path,
                                       const QueueDirectory& directory, QueueOwner owner) {
  if (std::error_code error; std::filesystem::file_size(tree_path, error) == 0 || error) {
    return std::nullopt;
  }
  TreeFile tree = read_tree_file(tree_path);
  for (; owner.generation != 0; --owner.generation) {
    // A writer restores only its own generation of a deleted store.
    if (!std::filesystem::exists(directory.get_tree_path(owner.generation))) continue;
    const TreeFile stored_tree = parse_tree_file(directory.read_tree_file(owner));
    if (stored_tree.root.incarnation == tree.root.incarnation) return tree;
  }
  throw std::runtime_error(
      fmt::format("{} belongs to another tree than {}", directory.get_path(), tree_path));
}

// The tree writes only the original, so the copy may lack jobs, starts and results.
void check_not_outdated(const QueueDirectory& directory, const QueueOwner& owner,
                        const std::string& original_path) {
  const QueueDirectory original(original_path);
  if (original_path.empty() || !directory.is_outdated_copy_of(original, owner)) return;
  throw std::runtime_error(
      fmt::format("{} is a copy of {}, which has changed since; resume that one with --tree {}, or "
                  "copy it again",
                  directory.get_path(), original.get_path(), original_path));
}

std::string describe_nodes(const IndexSet& nodes, const std::vector<std::string>& tree_hosts) {
  std::vector<std::string> hosts;
  for (const NodeIndex node : nodes.to_vector()) {
    if (node < tree_hosts.size()) hosts.push_back(tree_hosts[node]);
  }
  return fmt::format("{}{}[node {}]", format_host_ranges(hosts, kMaxHostRangeCount),
                     hosts.empty() ? "" : " ", nodes.to_short_string());
}

// Returns why the tree may be running. A majority of refusals proves nothing: a tree that loses its
// nodes one after another continues on the last one.
std::optional<std::string> find_sign_of_life(const std::string& tree_path, const TreeFile& tree,
                                             const StoredQueue& queue) {
  try {
    const TreeClient client(tree_path, tree, queue.dead_nodes, kProbeTimeout,
                            /*is_long_lived=*/false, /*check_interruption=*/{}, TreeRelease::kAny);
  } catch (const TreeLostError& error) {
    // `nodes add` may have used a copy of the tree file, and listed its nodes only beside that.
    const IndexSet unlisted_nodes =
        IndexSet({0, static_cast<uint32_t>(queue.hosts.size())}) - queue.dead_nodes -
        IndexSet({0, static_cast<uint32_t>(load_live_nodes(tree_path, tree).size())});
    if (!unlisted_nodes.empty()) {
      return fmt::format("{} lacks the addresses of {}", get_live_nodes_path(tree_path),
                         describe_nodes(unlisted_nodes, queue.hosts));
    }
    if (error.is_refused_or_gone()) return std::nullopt;
    if (!error.unrefused_nodes.empty()) {
      return fmt::format("its daemons on {} have not refused a connection within {} s",
                         describe_nodes(error.unrefused_nodes, queue.hosts), kProbeTimeout.count());
    }
    // Only the root is silent, and has no node left, unless a firewall has sent the refusals.
    const bool is_root_gone =
        error.state == TreeLostError::State::kPartlyGone && !tree.nodes.empty() &&
        os::wait_for_liveness_lock_release(tree_path, tree.nodes.front().incarnation, {});
    return is_root_gone ? std::nullopt : std::optional<std::string>(error.what());
  }
  throw UsageError("--resume: the tree of {} is running; end it with `banyan stop --keep-queue`",
                   tree_path);
}

// The queue, with its hosts only if `tree` has stored them. They may be those of an earlier tree.
StoredQueue read_queue_of_tree(const QueueDirectory& directory, const QueueOwner& owner,
                               const TreeFile& tree) {
  StoredQueue queue = directory.read_queue(owner);
  const auto snapshots = list_store_files(directory.get_path(), {"jobs", "final"});
  if (snapshots.empty()) return queue;
  const QueueOwner writer{owner.queue_id, static_cast<uint32_t>(snapshots.back().numbers.front())};
  if (!std::filesystem::exists(directory.get_tree_path(writer.generation)) ||
      parse_tree_file(directory.read_tree_file(writer)).root.incarnation != tree.root.incarnation) {
    queue.hosts.clear();
  }
  return queue;
}

// Returns the claim. A firewall can fake refusals, so the claim precedes the wait: a tree that is
// running after all can start no detached job, and stops when it sees the claim.
QueueOwner claim_ended_queue(const std::string& tree_path, const TreeFile& tree,
                             const QueueOwner& owner, bool assumes_ended) {
  const QueueDirectory directory(tree_path);
  const std::optional<std::string> sign = find_sign_of_life(
      tree_path, tree, read_store([&] { return read_queue_of_tree(directory, owner, tree); }));
  if (sign && !assumes_ended) {
    throw std::runtime_error(fmt::format(
        "--resume: the previous tree may be paused or behind a partition, and still have the jobs: "
        "{}. Repeat the command once those hosts are reachable, or add --assume-ended if they are "
        "switched off",
        *sign));
  }
  const QueueOwner claim = read_store([&] { return directory.claim_queue(owner); });
  const StoredQueue queue = read_store([&] { return directory.read_queue(claim); });
  // A watchdog on this machine kills its ranks as soon as the daemon has exited. The dead nodes
  // have not been probed, and may only be paused.
  const bool may_have_lost_ranks =
      !queue.dead_nodes.empty() &&
      std::ranges::any_of(queue.jobs, [](const auto& job) { return job.second.is_interrupted; });
  if (tree.loopback_scope && !sign && !may_have_lost_ranks) return claim;
  if (queue.count_unfinished_jobs() == 0) return claim;
  wait_for_claimed_tree();
  return claim;
}

// A root that could not write the store may have results that only the event log has.
void add_outcomes(const std::string& tree_path, StoredQueue& queue) {
  const std::vector<JobId> job_ids = queue.list_jobs_without_outcome();
  const std::set<JobId> selected_ids(job_ids.begin(), job_ids.end());
  if (selected_ids.empty()) return;
  StoredOutcomes outcomes = QueueDirectory(tree_path).find_outcomes(selected_ids);
  outcomes.merge(find_logged_results(tree_path, /*is_tree_running=*/false));
  queue.apply_outcomes(outcomes);
}

}  // namespace

ResumedQueue load_resumed_queue(const std::string& tree_path, bool assumes_ended) {
  const QueueDirectory directory(tree_path);
  if (!directory.exists()) {
    throw UsageError("--resume: there is no queue to resume, because {} does not exist",
                     directory.get_path());
  }
  QueueOwner owner = read_store([&] { return directory.find_owner(); });
  const auto tree_file = read_store([&] { return find_tree_file(tree_path, directory, owner); });
  const TreeFile tree =
      read_store([&] { return parse_tree_file(directory.read_tree_file(owner)); });
  read_store([&] { check_not_outdated(directory, owner, tree.original_path); });
  if (!directory.is_stopped(owner)) {
    const bool is_current = tree_file && tree_file->root.incarnation == tree.root.incarnation;
    owner = claim_ended_queue(tree_path, is_current ? *tree_file : tree, owner, assumes_ended);
  }
  // Only now is it final.
  const StoredQueue queue = read_store([&] {
    StoredQueue stored_queue = directory.read_queue(owner);
    add_outcomes(tree_path, stored_queue);
    move_to_current_allocation(stored_queue);
    return stored_queue;
  });
  return {
      .previous_owner = owner,
      .stale_incarnation = tree_file ? std::optional(tree_file->root.incarnation) : std::nullopt,
      .records = queue.encode_records()};
}

}  // namespace banyan::cli
