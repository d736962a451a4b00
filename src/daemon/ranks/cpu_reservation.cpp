#include "daemon/ranks/cpu_reservation.hpp"

#include <fmt/format.h>

#include <csignal>
#include <filesystem>
#include <sstream>

#include "os/io/abstract_name.hpp"
#include "os/io/installed_files.hpp"
#include "os/io/io.hpp"
#include "os/process/environment.hpp"
#include "os/process/process.hpp"

namespace banyan {
namespace {

constexpr const char* kHelperName = "banyan-hwloc";

std::vector<HardwareThread> read_topology() {
  const std::string path = os::get_helper_directory() / kHelperName;
  os::Pipe pipe = os::create_pipe();
  os::Process helper = os::spawn_process({.executable = path,
                                          .arguments = {path},
                                          .environment = os::get_environment(),
                                          .descriptors = {{pipe.write_end.get(), STDOUT_FILENO}},
                                          .parent_death_signal = SIGKILL});
  pipe.write_end.reset();
  std::istringstream lines(os::read_to_end(pipe.read_end.get()));
  if (const os::ProcessExit exit = helper.wait_for_exit();
      exit.exit_code != 0 || exit.signal_number != 0) {
    throw std::runtime_error(fmt::format("{} failed with exit code {}, signal {}", path,
                                         exit.exit_code, exit.signal_number));
  }
  std::vector<HardwareThread> topology;
  for (HardwareThread thread; lines >> thread.cpu_number >> thread.core_index >>
                              thread.l3_cache_index >> thread.numa_index >> thread.socket_index;) {
    topology.push_back(thread);
  }
  return topology;
}

os::FileDescriptor reserve_cpu(uint32_t cpu_number) {
  return os::bind_abstract_name(fmt::format("banyan/cpu/{}", cpu_number));
}

}  // namespace

std::optional<CpuReservation> reserve_cpus(const wire::BindingT& binding,
                                           const std::vector<uint32_t>& cpu_counts) {
  const std::vector<HardwareThread> topology = read_topology();
  // Serializes assignments, so that each gets adjacent CPUs.
  const os::FileDescriptor lock = os::lock_abstract_name("banyan/cpu/lock");
  const auto is_free = [](uint32_t cpu_number) {
    return static_cast<bool>(reserve_cpu(cpu_number));
  };
  auto assignment = assign_cpus(topology, is_free, binding, cpu_counts);
  if (!assignment) return std::nullopt;
  CpuReservation reservation{.rank_masks = std::move(assignment->rank_masks)};
  for (const uint32_t cpu_number : assignment->reserved_cpus) {
    if (!reservation.sockets.emplace_back(reserve_cpu(cpu_number))) return std::nullopt;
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
