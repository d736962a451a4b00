#pragma once

#include <string>
#include <vector>

#include "core/job/job_table.hpp"
#include "daemon/ranks/cpu_reservation.hpp"
#include "os/process/process.hpp"

namespace banyan {

// The resource limits, umask, CPUs and output files of one job's local ranks.
class RankSettings {
 public:
  RankSettings(const Job& job, NodeIndex node);

  bool needs_resources() const {
    return binding_ || !stdout_pattern_.empty() || !stderr_pattern_.empty();
  }
  // Reserves the CPUs, creates the files and returns warnings. cpu_counts is indexed by local rank.
  // If needs_resources, it blocks and throws std::runtime_error.
  std::vector<std::string> acquire_resources(const std::vector<uint32_t>& cpu_counts);
  void apply_to_options(uint32_t local_rank, os::ProcessOptions& options) const;

 private:
  struct OutputFiles {
    os::FileDescriptor stdout_file;
    os::FileDescriptor stderr_file;
  };

  void select_limits(const std::vector<wire::ResourceLimit>& soft_limits);
  os::FileDescriptor create_output_file(const std::string& pattern, Rank rank) const;

  std::vector<Rank> ranks_;
  uint32_t job_node_index_;
  int file_mode_mask_;
  std::string stdout_pattern_;
  std::string stderr_pattern_;
  std::optional<wire::BindingT> binding_;
  std::vector<os::ResourceLimit> changed_limits_;
  std::vector<std::string_view> clamped_limit_names_;
  std::optional<CpuReservation> cpu_reservation_;
  std::vector<OutputFiles> output_files_;  // empty, or indexed by local rank
};

}  // namespace banyan
