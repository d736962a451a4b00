// The complete input of one simulation.
#pragma once

#include "support/simulated_spawner.hpp"

namespace banyan::simulation {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

enum class FaultKind : uint8_t {
  kCrashRank,
  kFinalizeRank,  // a normal exit before the end of the workload
  kCrash,         // of a daemon, its watchdog or the root
  kLoseMachine,
  kFreeze,     // until `duration` after the verdict; ranks and watchdog keep running
  kPartition,  // from all other processes, until `duration` after the verdict
  kBlockInbound,
  kBlockOutbound,
  kPause,      // for `duration`; above kToleratedOutage the targets may die
  kBlackout,   // likewise, of the targets' packets
  kBlackhole,  // between two targets, permanently
  kBlackholeOneWay,
  kSingleRelay,  // the higher of two targets can reach only the lower, permanently
  kResetLinks,
  kDelayPackets,  // all of them, for `duration`
  kKillLauncher,
  kPauseInTurn,     // each target, again and again for `duration`; see RollingPauses
  kStarveMachines,  // all that have nodes_per_machine nodes, again and again for `duration`
  kReplaceBackup,   // it dies, and the launcher starts an empty one
  kPauseBackup,     // for `duration`, of any length
};

inline constexpr Duration kToleratedOutage = 3s;
// A resident tree has formed by then. Its jobs and faults come later.
inline constexpr Duration kResidentStartDelay = 3s;

constexpr bool is_partition(FaultKind kind) {
  using enum FaultKind;
  return kind == kPartition || kind == kBlockInbound || kind == kBlockOutbound;
}

// Whether the fault affects all processes of a machine: a daemon and the roots that it hosts.
constexpr bool is_machine_fault(FaultKind kind) {
  return is_partition(kind) || kind == FaultKind::kLoseMachine || kind == FaultKind::kBlackout;
}

struct Trigger {
  // kFenceAfterOutage: a rank on a target of the last outage passes a fence after its end.
  enum class Event : uint8_t {
    kFirstSpawn,
    kJobStarted,
    kPreviousFault,
    kFrameSent,
    kFenceAfterOutage
  };
  Event event = Event::kJobStarted;
  // The frame type is `frame_name`, or if that is empty the type_index-th distinct type of the run.
  std::string_view frame_name;
  uint32_t type_index = 0;
  uint32_t frame_index = 0;
  Duration delay{};
};

struct Fault {
  FaultKind kind;
  // Ranks for rank faults, otherwise nodes or kRootNode, which means the newest root process.
  IndexSet targets;
  Trigger trigger;
  Duration duration{};
};

// A node runs for a random time between the gaps, and then pauses for `duration`.
struct RollingPauses {
  Duration duration = kToleratedOutage;
  Duration min_gap = 2s;
  Duration max_gap = 12s;
};

struct WorkloadOptions {
  uint32_t round_count = 3;
  uint32_t max_subset_count = 2;  // per round
  uint32_t max_value_size = 64;
  uint32_t max_message_size = 256;
  bool has_collectives = false;  // fences are broadcasts and allreduces
  bool has_only_puts = false;    // every rank puts, reads one value and sends nothing
  Duration max_compute_time{};
  Duration read_delay{};       // after the first streamed fence
  Duration late_rank_delay{};  // of one rank, before the fences of the last round
};

struct JobPlan {
  JobId id = 1;
  std::optional<IndexRange> nodes;  // all if empty
  Duration submission_delay{};      // from the start of a resident tree
};

struct Scenario {
  // These four describe `job`.
  IndexRange get_job_nodes() const { return job.nodes.value_or(IndexRange{0, node_count}); }
  uint32_t get_rank_count() const { return get_job_nodes().size() * ranks_per_node; }
  NodeIndex get_node(Rank rank) const { return get_job_nodes().first + rank / ranks_per_node; }
  IndexRange get_ranks(NodeIndex node) const {
    if (!get_job_nodes().contains(node)) return {};
    const Rank first_rank = (node - get_job_nodes().first) * ranks_per_node;
    return {first_rank, first_rank + ranks_per_node};
  }

  uint64_t seed = 0;
  uint32_t node_count = 1;
  uint32_t radix = 2;
  uint32_t ranks_per_node = 1;
  uint32_t spawn_concurrency = 0;
  std::map<SlotIndex, test::SpawnBehavior> faulty_spawns;
  bool is_streamed = false;        // the job has a backup
  bool has_default_fence = false;  // else a streamed job has --fence-data stream
  bool tolerates_deaths = false;   // else the job has --on-failure continue
  size_t store_limit_bytes = 0;    // as in JobSpec
  size_t backup_limit_bytes = size_t{4} << 30;
  std::optional<test::CostModel> costs;
  uint32_t nodes_per_machine = 0;    // consecutive ones; 0: as `costs` assigns processes
  size_t max_link_count = SIZE_MAX;  // of one process
  WorkloadOptions workload;
  bool aborts_on_failure = false;
  bool is_resident = false;
  bool has_root_outage = false;     // which must start few root processes
  bool targets_first_root = false;  // kRootNode in a fault never means a candidate or successor
  IndexSet nodes_failing_root_start;
  JobPlan job;
  std::vector<JobPlan> other_jobs;
  std::vector<Fault> faults;
  RollingPauses rolling_pauses;
  // From a failure until every survivor knows of it.
  Duration detection_timeout = 10s;
  // The same, until every fence of the failed ranks has returned.
  Duration fence_timeout = 10s;
  // From the first failure until the job's result.
  std::optional<Duration> result_timeout;
  // The fault model requires that nodes answer a heartbeat between two outages.
  Duration min_outage_gap = 2s;
  bool has_outage_in_election = false;  // an outage does not wait for the end of a root's loss
};

}  // namespace banyan::simulation
