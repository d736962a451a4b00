// Keeps the bound ranks of all daemons on a machine on disjoint CPUs. A reservation is a bound
// abstract Unix socket per CPU: it needs no shared file, and the kernel releases it with its owner.
#pragma once

#include <span>
#include <string>

#include "core/base/types.hpp"
#include "daemon/ranks/cpu_assignment.hpp"
#include "os/io/file_descriptor.hpp"

namespace banyan {

struct CpuReservation {
  std::vector<CpuList> rank_masks;
  std::vector<os::FileDescriptor> sockets;
};

// Runs banyan-hwloc and blocks. Returns nullopt if too few CPUs are free. Throws
// std::runtime_error.
std::optional<CpuReservation> reserve_cpus(const wire::BindingT& binding,
                                           const std::vector<uint32_t>& cpu_counts);

// One line with the CPUs of each of a node's `ranks`. Without a reservation, runs
// banyan-hwloc and blocks.
std::string describe_cpu_masks(std::span<const Rank> ranks,
                               const std::optional<CpuReservation>& reservation);

}  // namespace banyan
