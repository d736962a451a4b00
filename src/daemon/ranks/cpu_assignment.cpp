#include "daemon/ranks/cpu_assignment.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <deque>
#include <map>
#include <numeric>
#include <set>
#include <stdexcept>

#include "core/base/listed_indexes.hpp"

namespace banyan {
namespace {

using Level = wire::TopologyLevel;
// What a rank's CPU count counts: one hardware thread, or all those of one core.
using Unit = std::vector<HardwareThread>;
using Domain = std::deque<Unit>;

uint32_t get_object_index(const HardwareThread& thread, Level level) {
  switch (level) {
    case Level::HardwareThread:
      return thread.cpu_number;
    case Level::Core:
      return thread.core_index;
    case Level::L3Cache:
      return thread.l3_cache_index;
    case Level::Numa:
      return thread.numa_index;
    case Level::Socket:
      return thread.socket_index;
    default:
      return 0;
  }
}

std::vector<Unit> find_free_units(const std::vector<HardwareThread>& topology, Level level,
                                  const std::function<bool(uint32_t)>& is_free) {
  std::vector<Unit> units;
  for (const HardwareThread& thread : topology) {
    if (units.empty() ||
        get_object_index(units.back().front(), level) != get_object_index(thread, level)) {
      units.emplace_back();
    }
    units.back().push_back(thread);
  }
  std::erase_if(units, [&](const Unit& unit) {
    return !std::ranges::all_of(unit, is_free, &HardwareThread::cpu_number);
  });
  return units;
}

std::vector<Domain> group_units(const std::vector<Unit>& units, Level level) {
  std::map<uint32_t, size_t> domain_indexes;
  std::vector<Domain> domains;
  for (const Unit& unit : units) {
    const auto [entry, is_new] =
        domain_indexes.try_emplace(get_object_index(unit.front(), level), domains.size());
    if (is_new) domains.emplace_back();
    domains[entry->second].push_back(unit);
  }
  return domains;
}

// The domains between which ranks alternate. If masks are smaller than the objects of spread_level,
// all objects of mask_level get a rank before one gets a second.
std::vector<Domain> list_domains(const std::vector<Unit>& units, const wire::BindingT& binding) {
  if (binding.mask_level <= Level::Core || binding.mask_level >= binding.spread_level ||
      binding.spread_level == Level::Machine) {
    return group_units(units, binding.spread_level);
  }
  std::map<uint32_t, uint32_t> domain_counts;  // by object of spread_level
  std::multimap<uint32_t, Domain> rounds;
  for (Domain& domain : group_units(units, binding.mask_level)) {
    const uint32_t object_index = get_object_index(domain.front().front(), binding.spread_level);
    rounds.emplace(domain_counts[object_index]++, std::move(domain));
  }
  std::vector<Domain> domains;
  domains.reserve(rounds.size());
  for (auto& [round, domain] : rounds) domains.push_back(std::move(domain));
  return domains;
}

// Takes `count` units from the first domain at or after `domain_index` that has as many, or else
// from several. Leaves `domain_index` at the following domain.
std::vector<Unit> take_units(std::vector<Domain>& domains, size_t& domain_index, uint32_t count) {
  const auto advance_domain = [&] { domain_index = (domain_index + 1) % domains.size(); };
  for (size_t step = 0; step < domains.size() && domains[domain_index].size() < count; ++step) {
    advance_domain();
  }
  std::vector<Unit> units;
  while (units.size() < count) {
    while (domains[domain_index].empty()) advance_domain();
    units.push_back(std::move(domains[domain_index].front()));
    domains[domain_index].pop_front();
  }
  advance_domain();
  return units;
}

// The hardware threads of every object of `level` that contains the first thread of a unit.
CpuList make_mask(const std::vector<HardwareThread>& topology, const std::vector<Unit>& units,
                  Level level, bool uses_one_thread_per_core) {
  std::set<uint32_t> object_indexes;
  for (const Unit& unit : units) object_indexes.insert(get_object_index(unit.front(), level));
  std::set<uint32_t> core_indexes;
  CpuList mask;
  for (const HardwareThread& thread : topology) {
    if (!object_indexes.contains(get_object_index(thread, level))) continue;
    const bool is_first_of_core = core_indexes.insert(thread.core_index).second;
    if (is_first_of_core || !uses_one_thread_per_core) mask.push_back(thread.cpu_number);
  }
  return mask;
}

CpuAssignment assign_listed_cpus(const std::vector<HardwareThread>& topology,
                                 const std::function<bool(uint32_t)>& is_free,
                                 const std::vector<wire::ListedCpus>& listed_cpus,
                                 size_t rank_count) {
  const std::vector<IndexSet> entries = unpack_listed_indexes(listed_cpus);
  const IndexSet allowed_cpus = get_cpu_numbers(topology);
  IndexSet used_cpus;
  CpuAssignment assignment;
  for (auto entry = entries.begin(); assignment.rank_masks.size() < rank_count;) {
    if (entry->empty()) {
      assignment.rank_masks.resize(rank_count, allowed_cpus.to_vector());
      break;
    }
    if (!allowed_cpus.contains(*entry)) {
      throw std::runtime_error(
          fmt::format("--bind-to lists the CPUs {}, but ranks may use only the CPUs {}",
                      entry->to_string(), allowed_cpus.to_string()));
    }
    assignment.rank_masks.push_back(entry->to_vector());
    used_cpus |= *entry;
    if (++entry == entries.end()) entry = entries.begin();
  }
  std::ranges::copy_if(used_cpus.to_vector(), std::back_inserter(assignment.reserved_cpus),
                       is_free);
  return assignment;
}

// Equal shares of whole cores if there are enough, else of hardware threads. Reserves nothing,
// because the shares cover the node.
CpuAssignment divide_cpus(const std::vector<HardwareThread>& topology, size_t rank_count) {
  const auto is_any = [](uint32_t) { return true; };
  std::vector<Unit> units = find_free_units(topology, Level::Core, is_any);
  if (units.size() < rank_count) units = find_free_units(topology, Level::HardwareThread, is_any);
  const size_t share_size = std::max<size_t>(units.size() / rank_count, 1);
  CpuAssignment assignment;
  for (size_t index = 0; index < rank_count; ++index) {
    CpuList& mask = assignment.rank_masks.emplace_back();
    const size_t first = index * units.size() / rank_count;
    for (const Unit& unit : std::span(units).subspan(first, share_size)) {
      std::ranges::transform(unit, std::back_inserter(mask), &HardwareThread::cpu_number);
    }
  }
  return assignment;
}

}  // namespace

IndexSet get_cpu_numbers(const std::vector<HardwareThread>& topology) {
  IndexSet cpus;
  for (const HardwareThread& thread : topology) cpus.insert(thread.cpu_number);
  return cpus;
}

std::optional<CpuAssignment> assign_cpus(std::vector<HardwareThread> topology,
                                         const std::function<bool(uint32_t)>& is_free,
                                         const wire::BindingT& binding,
                                         const std::vector<uint32_t>& cpu_counts) {
  if (!binding.listed_cpus.empty()) {
    return assign_listed_cpus(topology, is_free, binding.listed_cpus, cpu_counts.size());
  }
  if (!binding.task_cpus.empty()) {
    std::vector<IndexSet> tasks = unpack_listed_indexes(binding.task_cpus);
    if (binding.uses_task_cpus) {
      // Jobs that share the host take different tasks.
      std::ranges::stable_partition(tasks, [&](const IndexSet& cpus) {
        return std::ranges::all_of(cpus.to_vector(), is_free);
      });
      return assign_listed_cpus(topology, is_free, pack_listed_indexes(tasks), cpu_counts.size());
    }
    const IndexSet cpus = std::reduce(tasks.begin(), tasks.end(), IndexSet(), std::bit_or<>());
    std::erase_if(topology, [&](const auto& thread) { return !cpus.contains(thread.cpu_number); });
  }
  if (binding.divides_node && !topology.empty()) return divide_cpus(topology, cpu_counts.size());
  const uint64_t total_count = std::accumulate(cpu_counts.begin(), cpu_counts.end(), uint64_t{0});
  Level unit_level = Level::Core;
  std::vector<Unit> free_units = find_free_units(topology, unit_level, is_free);
  if (binding.unit == wire::CpuUnit::HardwareThread ||
      (binding.unit == wire::CpuUnit::Automatic && free_units.size() < total_count)) {
    unit_level = Level::HardwareThread;
    free_units = find_free_units(topology, unit_level, is_free);
  }
  if (free_units.empty() || free_units.size() < total_count) return std::nullopt;

  std::vector<Domain> domains = list_domains(free_units, binding);
  CpuAssignment assignment;
  size_t domain_index = 0;
  for (const uint32_t count : cpu_counts) {
    const std::vector<Unit> units = take_units(domains, domain_index, count);
    assignment.rank_masks.push_back(make_mask(topology, units,
                                              std::max(binding.mask_level, unit_level),
                                              binding.unit == wire::CpuUnit::FirstThreadOfCore));
    std::ranges::copy(make_mask(topology, units, unit_level, false),
                      std::back_inserter(assignment.reserved_cpus));
    assignment.reserving_ranks.resize(assignment.reserved_cpus.size(),
                                      assignment.rank_masks.size() - 1);
  }
  return assignment;
}

}  // namespace banyan
