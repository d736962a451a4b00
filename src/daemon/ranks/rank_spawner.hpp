#pragma once

#include <string>
#include <variant>
#include <vector>

#include "core/job/rank_host.hpp"
#include "daemon/rank_front_end.hpp"
#include "daemon/ranks/rank_settings.hpp"
#include "os/descriptor_slots.hpp"
#include "os/group_killer.hpp"

namespace banyan {

struct SpawnedRank {
  os::Process process;
  os::FileDescriptor stdout_pipe;
  os::FileDescriptor stderr_pipe;
  os::GroupKiller group_killer;
};

// Executes one job's local ranks. It copies what it needs from the Job; after construction it is
// used only on the spawn thread, since both operations can block on a file system.
class RankSpawner {
 public:
  using Result = std::variant<SpawnedRank, LaunchError>;

  RankSpawner(const Job& job, NodeIndex node, uint32_t machine_node_count);

  // Checks the working directory and finds the executable of every program with a local rank, then
  // acquires the resources of RankSettings.
  std::optional<LaunchError> prepare_ranks();
  // Those of prepare_ranks.
  const std::vector<std::string>& get_warnings() const { return warnings_; }
  // Requires a successful prepare_ranks.
  Result spawn_rank(Rank rank, uint32_t local_rank, RankInheritance inheritance);

 private:
  struct Program {
    IndexSet ranks;
    wire::ProgramT spec;
    std::string executable;
    // The user's variables that no variable of a rank overrides. Set by the first spawn.
    std::optional<std::vector<std::string>> shared_environment;
  };

  std::optional<LaunchError> resolve_program(Program& program) const;
  Program& get_program(Rank rank);
  os::ProcessOptions make_options(Rank rank, uint32_t local_rank, RankInheritance& inheritance);

  int nice_increment_;
  std::chrono::nanoseconds timer_slack_;
  std::vector<Program> programs_;
  IndexSet ranks_without_program_;
  RankSettings settings_;
  std::vector<uint32_t> cpu_counts_;  // indexed by local rank
  std::vector<std::string> warnings_;
  std::vector<std::string> job_environment_;
  std::vector<std::string> node_variables_;
  os::DescriptorSlots descriptor_slots_;
};

// Whether the process was executed with the BANYAN_JOB_ID of `job_id`.
bool has_job_environment(pid_t pid, JobId job_id);

}  // namespace banyan
