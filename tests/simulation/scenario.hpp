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
  kResetLinks,
  kDelayPackets,  // all of them, for `duration`
  kKillLauncher,
};

inline constexpr Duration kToleratedOutage = 3s;

struct Trigger {
  enum class Event : uint8_t { kFirstSpawn, kJobStarted, kPreviousFault, kFrameSent };
  Event event = Event::kJobStarted;
  // The frame type is `frame_name`, or if that is empty the type_index-th distinct type of the run.
  std::string_view frame_name;
  uint32_t type_index = 0;
  uint32_t frame_index = 0;
  Duration delay{};
};

struct Fault {
  FaultKind kind;
  IndexSet targets;  // ranks for rank faults, otherwise nodes or kRootNode
  Trigger trigger;
  Duration duration{};
};

struct WorkloadOptions {
  uint32_t round_count = 3;
  uint32_t max_subset_count = 2;  // per round
  uint32_t max_value_size = 64;
  uint32_t max_message_size = 256;
  bool has_collectives = false;  // fences are broadcasts and allreduces
  Duration max_compute_time{};
  Duration late_rank_delay{};  // of one rank, before the fences of the last round
};

struct Scenario {
  uint32_t get_rank_count() const { return node_count * ranks_per_node; }
  NodeIndex get_node(Rank rank) const { return rank / ranks_per_node; }
  IndexRange get_ranks(NodeIndex node) const {
    return {node * ranks_per_node, (node + 1) * ranks_per_node};
  }

  uint64_t seed = 0;
  uint32_t node_count = 1;
  uint32_t radix = 2;
  uint32_t ranks_per_node = 1;
  uint32_t spawn_concurrency = 0;
  std::map<SlotIndex, test::SpawnBehavior> faulty_spawns;
  bool is_streamed = false;  // --fence-data stream
  WorkloadOptions workload;
  std::vector<Fault> faults;
  // From a failure until every survivor knows of it.
  Duration detection_timeout = 10s;
};

}  // namespace banyan::simulation
