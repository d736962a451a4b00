#pragma once

#include <string>
#include <variant>
#include <vector>

#include "core/job/rank_host.hpp"
#include "daemon/rank_front_end.hpp"
#include "os/descriptor_slots.hpp"

namespace banyan {

struct SpawnedRank {
  os::Process process;
  os::FileDescriptor stdout_pipe;
  os::FileDescriptor stderr_pipe;
};

// Executes one job's local ranks. It copies what it needs from the Job; after construction it is
// used only on the spawn thread, since both operations can block on a file system.
class RankSpawner {
 public:
  using Result = std::variant<SpawnedRank, LaunchError>;

  RankSpawner(const Job& job, NodeIndex node, uint32_t machine_node_count);

  // Checks the working directory and finds the executable of every program with a local rank.
  std::optional<LaunchError> resolve_programs();
  // Requires a successful resolve_programs.
  Result spawn_rank(Rank rank, uint32_t local_rank, const RankInheritance& inheritance);

 private:
  struct Program {
    IndexSet ranks;
    std::vector<std::string> arguments;
    std::string executable;
  };

  os::ProcessOptions make_options(Rank rank, uint32_t local_rank,
                                  const RankInheritance& inheritance) const;

  int nice_increment_;
  std::vector<Program> programs_;
  IndexSet ranks_without_program_;
  std::string working_directory_;
  std::vector<std::string> job_environment_;
  std::vector<std::string> node_variables_;
  os::DescriptorSlots descriptor_slots_;
};

// Whether the process was executed with the BANYAN_JOB_ID of `job_id`.
bool has_job_environment(pid_t pid, JobId job_id);

}  // namespace banyan
