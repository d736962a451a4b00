// Gives ranks their own part of the GPU lists that their environment has on a node. Jobs that share
// the node get disjoint parts, by one Reservation per use of a GPU.
#pragma once

#include <map>

#include "core/job/job_table.hpp"
#include "daemon/rank_environment/gpu_devices.hpp"
#include "daemon/rank_environment/gpu_lists.hpp"
#include "daemon/rank_environment/gpu_selection.hpp"
#include "daemon/rank_environment/reservation.hpp"

namespace banyan {

class GpuAssignment {
 public:
  // Does not refer to its arguments afterwards.
  GpuAssignment(const Job& job, std::span<const std::string> job_environment,
                const GpuScope& scope);

  // Binds the local ranks whose programs have a gpu_binding. cpu_masks is indexed by local rank, or
  // empty. May block. Throws ShortageError or std::runtime_error.
  void assign_gpus(std::span<const std::vector<uint32_t>> cpu_masks);
  // Empty if every rank has the GPUs that it should have.
  const std::string& get_warning() const { return warning_; }
  void append_rank_variables(Rank rank, std::vector<std::string>& environment) const;
  // The indexes of its own GPUs in the lists that `rank` gets; empty if it is not bound.
  IndexSet get_own_devices(Rank rank) const;
  void release_gpus() { reservations_.clear(); }
  // May be repeated.
  void release_rank_gpus(Rank rank);

 private:
  struct Program {
    wire::GpuBindingT binding;
    std::vector<GpuList> lists;
    std::vector<std::string> rocm_gpus;    // the entries of its ROCR_VISIBLE_DEVICES, if any
    bool has_pci_order = false;            // its CUDA_DEVICE_ORDER is PCI_BUS_ID
    bool has_composite_hierarchy = false;  // of Level Zero
    std::vector<GpuCandidate> candidates;  // for the entries of `lists`
  };
  struct BoundRank {
    size_t program_index = 0;
    uint32_t local_rank = 0;
    std::vector<size_t> gpu_indexes;  // in its program's lists
    size_t reserved_count = 0;        // the first so many of those have a reservation
  };

  void find_candidates(Program& program) const;
  GpuCandidate identify_gpu(const Program& program, std::string entry) const;
  void reserve_exclusive_gpus(std::span<const std::vector<uint32_t>> cpu_masks);
  [[noreturn]] void report_shortage(std::span<const GpuDemand> demands) const;
  void reserve_shared_gpus(const Program& program, BoundRank& rank);
  bool reserve_gpu(const std::string& key, std::string_view use);
  // The ranks whose GPUs `rank` sees.
  std::vector<const BoundRank*> list_visible_ranks(const BoundRank& rank) const;

  JobId job_id_;
  JobId parent_job_id_;
  bool is_in_slurm_job_;
  std::string scope_;  // identifies the numbering of the GPUs that the daemon cannot identify
  std::vector<Program> programs_;
  std::map<Rank, BoundRank> ranks_;
  std::multimap<std::string, std::vector<Reservation>> reservations_;  // by GpuCandidate::key
  size_t shared_use_count_ = 0;  // of GPUs that ranks have got without a reservation
  std::string warning_;
};

}  // namespace banyan
