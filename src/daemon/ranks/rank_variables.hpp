// The variables that tell a rank its position in the job: banyan's own, and those of Open MPI's
// mpirun, Hydra, srun, Cray PALS and torchrun, which wrapper scripts and libraries read.
#pragma once

#include <string>
#include <vector>

#include "core/job/job_table.hpp"
#include "daemon/rank_environment/rendezvous.hpp"

namespace banyan {

inline constexpr std::string_view kJobIdVariable = "BANYAN_JOB_ID";

// An option that sets one of the other launchers' variables takes precedence. Refers to the Job.
class RankVariables {
 public:
  // srun's variables are set if the launcher or `job_environment` has SLURM_JOB_ID. Removes the
  // layout variables from `job_environment`, unless they are true of the job.
  RankVariables(const Job& job, NodeIndex node, std::vector<std::string>& job_environment);

  // Required for a job with a framework.
  void set_rendezvous(const Rendezvous& rendezvous) { rendezvous_ = rendezvous; }
  // Those that are equal for the program's local ranks.
  void append_shared_variables(const wire::ProgramT& program,
                               std::vector<std::string>& environment) const;
  // own_devices is as in GpuAssignment.
  void append_rank_variables(const wire::ProgramT& program, Rank rank, uint32_t local_rank,
                             const IndexSet& own_devices,
                             std::vector<std::string>& environment) const;

 private:
  void append_framework_variables(const wire::ProgramT& program,
                                  std::vector<std::string>& environment) const;
  void append_variables(std::initializer_list<std::string_view> names, const std::string& value,
                        const wire::ProgramT& program, std::vector<std::string>& environment) const;

  const Job& job_;
  uint32_t job_node_index_;
  bool is_in_slurm_job_;
  std::string slurm_hosts_;
  std::string slurm_counts_;
  Rendezvous rendezvous_;
};

}  // namespace banyan
