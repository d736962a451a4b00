// Keeps the concurrent launches of one Slurm job on different slots, as srun does with its steps.
// A launcher claims its share of each host by a record lock on the file of its network namespace:
// that leaves no file behind, takes one descriptor, and ends with the process.
#pragma once

#include "cli/hosts/placement.hpp"
#include "os/io/file_descriptor.hpp"

namespace banyan::cli {

class SlotClaims {
 public:
  // `hosts` are the slots of the Slurm job. Throws std::system_error.
  SlotClaims(std::string_view slurm_job_id, HostList hosts);

  // As place_ranks, on the slots that no other launcher on this machine has claimed. If those are
  // too few, uses all slots and says so on stderr. The claim lasts as long as this object.
  Placement place_ranks(const PlacementRequest& request);
  // Likewise for a placement that cannot move, because the request names its hosts.
  void claim_slots(const Placement& placement);

 private:
  os::FileDescriptor lock_claims() const;
  // Without units, says that the launch shares slots.
  void claim_units(const std::optional<IndexSet>& units);
  IndexSet find_claimed_units() const;
  std::optional<Placement> place_on_free_slots(const IndexSet& claimed_units,
                                               const PlacementRequest& request) const;
  // nullopt if a host has too few free units for the ranks of `placement`.
  std::optional<IndexSet> select_units(const Placement& placement,
                                       const IndexSet& claimed_units) const;

  HostList hosts_;
  off_t first_offset_ = 0;  // of the job's locks
  os::FileDescriptor file_;
};

}  // namespace banyan::cli
