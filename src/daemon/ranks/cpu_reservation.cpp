#include "daemon/ranks/cpu_reservation.hpp"

#include <fmt/format.h>

#include <sstream>

#include "daemon/rank_environment/hwloc_command.hpp"
#include "os/io/abstract_name.hpp"

namespace banyan {
namespace {

std::vector<HardwareThread> read_topology() {
  std::istringstream lines(run_hwloc_command({}));
  std::vector<HardwareThread> topology;
  for (HardwareThread thread; lines >> thread.cpu_number >> thread.core_index >>
                              thread.l3_cache_index >> thread.numa_index >> thread.socket_index;) {
    topology.push_back(thread);
  }
  return topology;
}

std::string get_reservation_name(uint32_t cpu_number) {
  return fmt::format("banyan/cpu/{}", cpu_number);
}

}  // namespace

std::optional<CpuReservation> reserve_cpus(const wire::BindingT& binding,
                                           const std::vector<uint32_t>& cpu_counts) {
  const std::vector<HardwareThread> topology = read_topology();
  // Serializes assignments, so that each gets adjacent CPUs.
  const os::FileDescriptor lock = os::lock_abstract_name("banyan/cpu/lock");
  const auto is_free = [](uint32_t cpu_number) {
    return Reservation::find_holder(get_reservation_name(cpu_number)) == Holder::kNone;
  };
  auto assignment = assign_cpus(topology, is_free, binding, cpu_counts);
  const auto is_free_on_idle_node = [](uint32_t cpu_number) {
    return Reservation::find_holder(get_reservation_name(cpu_number)) != Holder::kOtherProcess;
  };
  if (!assignment && binding.waits_for_cpus &&
      assign_cpus(topology, is_free_on_idle_node, binding, cpu_counts)) {
    throw ShortageError({wire::ShortageKind::OwnJobs, static_cast<uint32_t>(cpu_counts.size() - 1)},
                        fmt::format("{} rank(s) need CPUs of their own, but other jobs hold them",
                                    cpu_counts.size()));
  }
  if (!assignment) return std::nullopt;
  CpuReservation reservation{.rank_masks = std::move(assignment->rank_masks)};
  assignment->reserving_ranks.resize(assignment->reserved_cpus.size(), UINT32_MAX);
  for (size_t index = 0; index < assignment->reserved_cpus.size(); ++index) {
    auto cpu = Reservation::acquire(get_reservation_name(assignment->reserved_cpus[index]));
    if (!cpu) return std::nullopt;
    reservation.cpus.emplace(assignment->reserving_ranks[index], std::move(*cpu));
  }
  return reservation;
}

std::string describe_cpu_masks(std::span<const Rank> ranks,
                               const std::optional<CpuReservation>& reservation) {
  std::string text = reservation ? "CPUs of the bound ranks" : "CPUs of the unbound ranks";
  const IndexSet unbound_cpus = reservation ? IndexSet() : get_cpu_numbers(read_topology());
  for (size_t index = 0; index < ranks.size(); ++index) {
    IndexSet cpus = unbound_cpus;
    if (reservation) {
      for (const uint32_t cpu_number : reservation->rank_masks[index]) cpus.insert(cpu_number);
    }
    text += fmt::format("; rank {}: {}", ranks[index], cpus.to_string());
  }
  return text;
}

}  // namespace banyan
