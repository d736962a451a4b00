#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "cli/hosts/placement.hpp"
#include "cli/request/binding_request.hpp"
#include "cli/request/program_request.hpp"
#include "cli/text/value_parsers.hpp"
#include "core/base/scheduler.hpp"
#include "wire/job_spec_generated.h"

namespace banyan::cli {

// What the command line says about a job, or about each member of an ensemble.
// The ranks of each job that read the launcher's stdin.
enum class InputRanks : uint8_t { kNone, kFirst, kAll };

struct JobRequest {
  uint32_t get_cpus_per_rank(const ProgramRequest& program) const {
    return program.cpus_per_rank.value_or(binding.cpus_per_rank.value_or(1));
  }
  uint32_t get_min_cpus_per_rank() const {
    uint32_t count = UINT32_MAX;
    for (const ProgramRequest& program : programs) {
      count = std::min(count, get_cpus_per_rank(program));
    }
    return count;
  }

  std::vector<ProgramRequest> programs;
  wire::FailurePolicy failure_policy = wire::FailurePolicy::Auto;
  bool uses_ulfm = false;
  wire::FenceData fence_data = wire::FenceData::Auto;
  wire::PmixClient pmix_client = wire::PmixClient::Auto;
  wire::Framework framework = wire::Framework::None;
  uint64_t store_limit_bytes = 0;  // 0: the default
  Duration time_limit{};           // 0: none
  Duration attempt_time_limit{};   // 0: none
  std::optional<WarningSignal> warning_signal;
  BindingRequest binding;
  bool is_queued = false;      // in a resident tree, or a step
  uint32_t gpus_per_rank = 0;  // exclusive ones
  bool binds_closest_gpus = false;
  bool has_gpu_option =
      false;  // --gpus-per-rank or --gpu-bind, which override the scheduler's request
  std::optional<wire::GpuBindingT> gpu_binding;  // for programs that have none
  bool has_mpi_world = true;
  std::vector<std::string> member_variable_names;  // of a step: set by its member's options
  std::string task_prolog;
  bool has_site_task_prolog = false;  // in slurm.conf
  bool inherits_environment = true;
  std::optional<uint32_t> exported_ranks_per_node;  // as srun sets SLURM_NTASKS_PER_NODE
  std::vector<std::string> environment;  // NAME=VALUE; a later entry overrides an earlier one
  std::string working_directory;         // empty: the launcher's
  bool broadcasts_programs = false;
  InputRanks input_ranks = InputRanks::kFirst;
  std::string stdout_pattern;
  std::string stderr_pattern;  // empty: stdout_pattern
  bool is_unbuffered = false;
  Duration filter_timeout = std::chrono::milliseconds(wire::JobSpecT().filter_timeout_ms);
  Duration kill_timeout = std::chrono::milliseconds(wire::JobSpecT().kill_timeout_ms);
  std::optional<uint32_t> reserved_slot_count;  // of each member
  bool is_ensemble = false;
};

struct JobPlan {
  wire::JobSpecT spec;
  // Files to which the launcher writes the job's RankOutput; empty: its own stream.
  std::string stdout_path;
  std::string stderr_path;
};

// Whether a variable identifies a rank of an enclosing job, so that ranks must not inherit it.
bool is_identity_variable(std::string_view name);
// Likewise, or describes the placement of the caller's task or rank.
bool is_rank_variable(std::string_view name);

// Adds a random job id and the launcher's environment, working directory, limits and umask.
// Throws UsageError.
JobPlan make_job_plan(const JobRequest& request, const RankMap& map, uint32_t member_index);

}  // namespace banyan::cli
