#pragma once

#include <stop_token>
#include <string>
#include <variant>
#include <vector>

#include "core/job/rank_host.hpp"
#include "daemon/output/output_settings.hpp"
#include "daemon/rank_environment/gpu_assignment.hpp"
#include "daemon/ranks/node_environment.hpp"
#include "daemon/ranks/rank_front_end.hpp"
#include "daemon/ranks/rank_settings.hpp"
#include "daemon/ranks/rank_variables.hpp"
#include "os/process/descriptor_slots.hpp"
#include "os/process/group_killer.hpp"
#include "os/process/variable_origins.hpp"

namespace banyan {

// Everything that the execution of one rank needs. `options` refers to its RankSpawner.
struct StagedRank {
  os::ProcessOptions options;
  std::string task_prolog;
  std::string library_directory;  // of the copies of --broadcast, or empty
  std::stop_token prolog_stop_token;
  RankInheritance inheritance;
  RankStreams streams;
  os::GroupKiller group_killer;
};

struct SpawnedRank {
  os::Process process;
  RankStreams streams;  // without their write ends
  os::GroupKiller group_killer;
};

// Executes one job's local ranks. Only stage_rank needs the Job to exist.
// prepare_ranks and spawn_rank can block on a file system, so they belong in the SpawnPool.
class RankSpawner {
 public:
  using Result = std::variant<SpawnedRank, LaunchError>;

  RankSpawner(const Job& job, NodeIndex node, uint32_t machine_node_count,
              const NodeEnvironment& node_environment);

  // Makes the programs run their copies in `directory`.
  void use_broadcast_files(const std::string& directory);
  // Checks the working directory and finds the executable of every program with a local rank, then
  // acquires the resources of RankSettings and OutputSettings.
  std::optional<LaunchError> prepare_ranks(os::DescriptorSlots& slots);
  // Those of prepare_ranks.
  const std::vector<std::string>& get_warnings() const { return warnings_; }
  // 0 unless the job has a framework and its rank 0 is local.
  uint16_t get_reserved_port() const { return port_reservation_.port; }
  void set_rendezvous(const Rendezvous& rendezvous) { variables_.set_rendezvous(rendezvous); }
  std::span<const CpuList> get_cpu_masks() const { return settings_.get_cpu_masks(); }
  // Also releases the GPUs. Call it once no rank runs.
  void release_cpus() {
    settings_.release_cpus();
    gpus_.release_gpus();
  }
  // The same for one rank that has exited. May be repeated.
  void release_rank_cpus(Rank rank, uint32_t local_rank) {
    settings_.release_rank_cpus(local_rank);
    gpus_.release_rank_gpus(rank);
  }
  void cancel_truncation() { output_.cancel_truncation(); }
  // Kills the running task prologs, and fails the spawns that need one.
  void cancel_task_prologs() { prolog_stop_source_.request_stop(); }
  bool uses_descriptor_cache() const { return output_.uses_descriptor_cache(); }
  DescriptorCache::Descriptors release_cached_files() { return output_.release_cached_files(); }
  bool lacks_terminals() const { return output_.lacks_terminals(); }
  // Requires a successful prepare_ranks. Throws std::system_error.
  StagedRank stage_rank(Rank rank, uint32_t local_rank, RankInheritance inheritance);
  static Result spawn_rank(StagedRank staged, os::DescriptorSlots& slots);

 private:
  struct Program {
    IndexSet ranks;
    wire::ProgramT spec;
    os::OriginRecorder origins;
    std::string executable;          // empty if it is searched after the task prologs
    bool needs_prolog_path = false;  // the job's own PATH lacks it
    bool is_native = false;          // os::uses_glibc_loader holds, and no prolog runs first
    std::string library_directory;   // as in StagedRank
    // The variables that are equal for all ranks. Set by the first make_options.
    std::optional<std::vector<std::string>> shared_environment;
  };

  std::vector<std::string> list_executable_paths(const Program& program) const;
  std::optional<LaunchError> resolve_program(Program& program) const;
  // For a program that only the PATH of a task prolog can provide: runs the prologs once more, as
  // for its first local rank, and searches that PATH.
  std::optional<LaunchError> check_prolog_path(const Program& program,
                                               os::DescriptorSlots& slots) const;
  std::vector<Program> list_local_programs(const Job& job);
  Program& get_program(Rank rank);
  os::ProcessOptions make_options(Rank rank, uint32_t local_rank, RankInheritance& inheritance);
  std::vector<std::string> make_shared_environment(const Program& program,
                                                   const RankInheritance& inheritance,
                                                   std::vector<std::string> rank_variables) const;

  uint64_t changed_signals_ = 0;  // set by the first stage_rank
  int nice_increment_;
  std::chrono::nanoseconds timer_slack_;
  IndexSet local_ranks_;
  IndexSet ranks_without_program_;
  RankSettings settings_;
  OutputSettings output_;
  std::vector<uint32_t> cpu_counts_;  // indexed by local rank
  std::vector<std::string> warnings_;
  std::vector<std::string> job_environment_;
  std::vector<Program> programs_;  // precedes variables_, which changes job_environment_
  RankVariables variables_;
  GpuAssignment gpus_;
  std::string task_prolog_;
  bool needs_port_;
  PortReservation port_reservation_;
  std::stop_source prolog_stop_source_;
};

}  // namespace banyan
