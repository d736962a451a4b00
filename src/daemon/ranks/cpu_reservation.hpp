// Keeps the bound ranks of all daemons on a machine on disjoint CPUs.
#pragma once

#include <map>
#include <span>
#include <string>

#include "core/base/types.hpp"
#include "daemon/rank_environment/reservation.hpp"
#include "daemon/ranks/cpu_assignment.hpp"

namespace banyan {

struct CpuReservation {
  std::vector<CpuList> rank_masks;
  std::multimap<uint32_t, Reservation> cpus;  // by local rank; UINT32_MAX: those of all ranks
};

// Runs banyan-hwloc and blocks. Returns nullopt if too few CPUs are free. Throws
// std::runtime_error, or ShortageError if the job should wait for this daemon's other jobs.
std::optional<CpuReservation> reserve_cpus(const wire::BindingT& binding,
                                           const std::vector<uint32_t>& cpu_counts);

// One line with the CPUs of each of a node's `ranks`. Without a reservation, runs
// banyan-hwloc and blocks.
std::string describe_cpu_masks(std::span<const Rank> ranks,
                               const std::optional<CpuReservation>& reservation);

}  // namespace banyan
