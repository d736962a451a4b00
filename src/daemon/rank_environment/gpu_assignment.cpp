#include "daemon/rank_environment/gpu_assignment.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <ranges>
#include <stdexcept>

#include "core/base/listed_indexes.hpp"
#include "os/io/abstract_name.hpp"
#include "os/process/environment.hpp"

namespace banyan {
namespace {

struct GpuList {
  std::string_view variable_name;
  std::vector<std::string> gpus;  // indexes or UUIDs
  bool is_explicit = false;
};

// The lists to divide, which have equal lengths: the user's if there are any, else the scheduler's.
std::vector<GpuList> find_gpu_lists(const wire::ProgramT& program,
                                    std::span<const std::string> job_environment,
                                    std::span<const std::string> explicit_variable_names) {
  std::vector<GpuList> lists;
  for (const std::string_view name : os::kGpuListVariables) {
    const auto own_value = os::find_variable(program.environment, name);
    const auto value = own_value ? own_value : os::find_variable(job_environment, name);
    if (!value) continue;
    lists.push_back(
        {name, {}, own_value || std::ranges::count(explicit_variable_names, name) != 0});
    for (const auto gpu : std::views::split(*value, ',')) {
      std::ranges::copy(gpu, std::back_inserter(lists.back().gpus.emplace_back()));
    }
  }
  if (lists.empty()) return lists;
  const GpuList reference = std::ranges::max(lists, {}, &GpuList::is_explicit);
  std::erase_if(lists, [&](const GpuList& list) {
    return list.is_explicit != reference.is_explicit || list.gpus.size() != reference.gpus.size();
  });
  return lists;
}

// A number names an entry of `list`, or the index of a UUID.
std::vector<size_t> find_listed_gpus(const IndexSet& numbers, const GpuList& list) {
  const bool has_uuids = list.gpus.front().find('-') != std::string::npos;
  std::vector<size_t> indexes;
  for (const uint32_t number : numbers.to_vector()) {
    const auto gpu = std::ranges::find(list.gpus, std::to_string(number));
    indexes.push_back(has_uuids ? number : gpu - list.gpus.begin());
    if (indexes.back() >= list.gpus.size()) {
      throw std::runtime_error(fmt::format("--gpu-bind lists GPU {}, but the ranks have {}={}",
                                           number, list.variable_name, fmt::join(list.gpus, ",")));
    }
  }
  return indexes;
}

}  // namespace

void GpuAssignment::add_program(const wire::ProgramT& program, const IndexSet& ranks,
                                const IndexSet& local_ranks,
                                std::span<const std::string> job_environment,
                                std::span<const std::string> explicit_variable_names) {
  if (!program.gpu_binding) return;
  const std::vector<GpuList> lists =
      find_gpu_lists(program, job_environment, explicit_variable_names);
  if (lists.empty()) {
    warning_ = "ranks are not bound to GPUs: they have no list such as CUDA_VISIBLE_DEVICES";
    return;
  }
  if (lists.front().gpus.empty()) return;
  // With Slurm's ConstrainDevices, each job numbers its GPUs from 0.
  const std::string scope =
      fmt::format("{}/{}", os::find_variable(job_environment, "SLURM_JOB_ID").value_or(""),
                  os::find_variable(job_environment, "SLURMD_NODENAME").value_or(""));
  const std::vector<IndexSet> entries = unpack_listed_indexes(program.gpu_binding->listed_gpus);
  for (const Rank rank : ranks.to_vector()) {
    const uint32_t local_rank = (local_ranks & IndexSet({0, rank})).size();
    const std::vector<size_t> indexes =
        entries.empty() ? reserve_gpus(*program.gpu_binding, lists.front().gpus, scope)
                        : find_listed_gpus(entries[local_rank % entries.size()], lists.front());
    for (const GpuList& list : lists) {
      const auto gpus =
          std::views::transform(indexes, [&](size_t index) { return list.gpus[index]; });
      const std::string value = fmt::format("{}", fmt::join(gpus.begin(), gpus.end(), ","));
      rank_variables_[rank].push_back(fmt::format("{}={}", list.variable_name, value));
      // Tells a launcher in the rank that the list is not the user's, and valid on this node only.
      if (!list.is_explicit) {
        os::set_variable(rank_variables_[rank], "BANYAN_ASSIGNED_GPUS=" + value);
      }
    }
  }
}

std::vector<size_t> GpuAssignment::reserve_gpus(const wire::GpuBindingT& binding,
                                                std::span<const std::string> gpus,
                                                const std::string& scope) {
  std::vector<size_t> indexes;
  for (size_t index = 0; index < gpus.size() && indexes.size() < binding.gpus_per_rank; ++index) {
    for (uint32_t use = 0; use < binding.ranks_per_gpu; ++use) {
      const std::string key = fmt::format("{}/{}/{}", scope, gpus[index], use);
      if (reservations_.contains(key)) continue;
      os::FileDescriptor reservation =
          os::bind_abstract_name(fmt::format("banyan/gpu/{:x}", XXH64(key.data(), key.size(), 0)));
      if (!reservation) continue;
      reservations_.emplace(key, std::move(reservation));
      indexes.push_back(index);
      break;
    }
  }
  if (indexes.size() < binding.gpus_per_rank) {
    warning_ = "ranks share GPUs, or have fewer than their binding requests: too few are free";
  }
  while (indexes.size() < std::min<size_t>(binding.gpus_per_rank, gpus.size())) {
    const size_t index = shared_use_count_++ % gpus.size();
    if (std::ranges::count(indexes, index) == 0) indexes.push_back(index);
  }
  return indexes;
}

void GpuAssignment::append_rank_variables(Rank rank, std::vector<std::string>& environment) const {
  if (const auto entry = rank_variables_.find(rank); entry != rank_variables_.end()) {
    environment.insert(environment.end(), entry->second.begin(), entry->second.end());
  }
}

}  // namespace banyan
