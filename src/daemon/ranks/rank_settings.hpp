#pragma once

#include <span>
#include <string>
#include <vector>

#include "core/job/job_table.hpp"
#include "daemon/ranks/cpu_reservation.hpp"
#include "os/process/process.hpp"

namespace banyan {

// The resource limits, umask and CPUs of one job's local ranks.
class RankSettings {
 public:
  RankSettings(const Job& job, NodeIndex node);

  // Reserves the CPUs and returns warnings. cpu_counts is indexed by local rank.
  // May block. Throws std::runtime_error.
  std::vector<std::string> acquire_resources(const std::vector<uint32_t>& cpu_counts);
  void apply_to_options(uint32_t local_rank, os::ProcessOptions& options) const;
  // Indexed by local rank; empty if the ranks are not bound.
  std::span<const CpuList> get_cpu_masks() const {
    return cpu_reservation_ ? cpu_reservation_->rank_masks : std::span<const CpuList>();
  }
  void release_cpus() {
    if (cpu_reservation_) cpu_reservation_->cpus.clear();
  }
  void release_rank_cpus(uint32_t local_rank) {
    if (cpu_reservation_) cpu_reservation_->cpus.erase(local_rank);
  }

 private:
  void select_limits(const std::vector<wire::ResourceLimit>& soft_limits);

  int file_mode_mask_;
  IndexSet reported_ranks_;  // those whose CPUs a warning lists
  std::optional<wire::BindingT> binding_;
  std::vector<os::ResourceLimit> changed_limits_;
  std::vector<std::string_view> clamped_limit_names_;
  std::optional<CpuReservation> cpu_reservation_;
};

}  // namespace banyan
