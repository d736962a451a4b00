#include "daemon/rank_environment/gpu_assignment.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>

#include "core/base/listed_indexes.hpp"
#include "os/io/abstract_name.hpp"
#include "os/process/environment.hpp"

namespace banyan {
namespace {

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

// A key with this suffix stands for all tiles of one of Intel's GPUs.
constexpr std::string_view kAllTiles = ".*";

// `use` is the index of a rank that shares the GPU, or marks the holder's job.
std::vector<std::string> list_reservation_names(std::string key, std::string_view use) {
  constexpr uint32_t kMaxTileCount = 4;
  const bool has_tiles = key.ends_with(kAllTiles);
  std::vector<std::string> names;
  for (uint32_t tile = 0; tile < (has_tiles ? kMaxTileCount : 1); ++tile) {
    if (has_tiles) key.back() = static_cast<char>('0' + tile);
    const std::string text = fmt::format("{}/{}", key, use);
    names.push_back(fmt::format("banyan/gpu/{:x}", XXH64(text.data(), text.size(), 0)));
  }
  return names;
}

Holder find_holder(const std::string& key, std::string_view use) {
  Holder holder = Holder::kNone;
  for (const std::string& name : list_reservation_names(key, use)) {
    holder = std::max(holder, Reservation::find_holder(name));
  }
  return holder;
}

std::string get_job_marker(JobId job_id) { return fmt::format("job {}", job_id); }

// How many of the ranks could have their GPUs.
uint32_t count_fitting_ranks(std::span<const GpuDemand> demands,
                             const std::function<bool(const std::string&)>& is_usable) {
  size_t gpu_count = 0;
  for (const auto& indexes : select_gpus(demands, is_usable)) gpu_count += indexes.size();
  return gpu_count / demands.front().gpu_count;
}

}  // namespace

GpuAssignment::GpuAssignment(const Job& job, std::span<const std::string> job_environment,
                             const GpuScope& scope)
    : job_id_(job.id),
      // The root places a spawned job on other nodes if its parent holds the GPUs.
      parent_job_id_(is_spawned(job.spec) ? 0 : job.spec.parent_job_id),
      is_in_slurm_job_(scope.is_slurm_job ||
                       (!scope.is_resident && !job.spec.slurm_job_id.empty())),
      scope_(scope.name) {
  for (const auto& program : job.spec.programs) {
    if (!program->gpu_binding) continue;
    const IndexSet ranks = IndexSet::from_wire(program->ranks) & job.local_ranks;
    if (ranks.empty()) continue;
    for (const Rank rank : ranks.to_vector()) {
      const uint32_t local_rank = (job.local_ranks & IndexSet({0, rank})).size();
      ranks_.try_emplace(rank, BoundRank{programs_.size(), local_rank});
    }
    const auto get_value = [&](std::string_view name) {
      return os::find_variable(program->environment, name)
          .value_or(os::find_variable(job_environment, name).value_or(""));
    };
    programs_.push_back(
        {.binding = *program->gpu_binding,
         .lists = find_gpu_lists(*program, job_environment, job.spec.explicit_variable_names),
         .rocm_gpus = parse_gpu_list(get_value(kRocmListVariable)),
         .has_pci_order = get_value("CUDA_DEVICE_ORDER") == "PCI_BUS_ID",
         .has_composite_hierarchy = get_value("ZE_FLAT_DEVICE_HIERARCHY") == "COMPOSITE"});
  }
}

void GpuAssignment::assign_gpus(std::span<const std::vector<uint32_t>> cpu_masks) {
  if (programs_.empty()) return;
  for (Program& program : programs_) find_candidates(program);
  // Two jobs must not each reserve a part of what they need.
  const os::FileDescriptor lock = os::lock_abstract_name("banyan/gpu/lock");
  if (programs_.front().binding.is_exclusive) {
    reserve_exclusive_gpus(cpu_masks);
    return;
  }
  for (auto& [rank, bound] : ranks_) {
    const Program& program = programs_[bound.program_index];
    if (program.lists.empty()) {
      warning_ = "ranks are not bound to GPUs: they have no list such as CUDA_VISIBLE_DEVICES";
    }
    if (program.candidates.empty()) continue;
    const std::vector<IndexSet> entries = unpack_listed_indexes(program.binding.listed_gpus);
    if (entries.empty()) {
      reserve_shared_gpus(program, bound);
    } else {
      bound.gpu_indexes =
          find_listed_gpus(entries[bound.local_rank % entries.size()], program.lists.front());
    }
  }
}

void GpuAssignment::find_candidates(Program& program) const {
  // Without a list, a Slurm job has no GPUs on this node.
  if (program.binding.is_exclusive && program.lists.empty() && !is_in_slurm_job_) {
    if (GpuList list = discover_gpu_list(); !list.gpus.empty()) program.lists = {std::move(list)};
  }
  if (program.lists.empty()) return;
  mark_relative_lists(program.lists);
  // Listed GPUs are not reserved.
  const bool needs_keys = program.binding.listed_gpus.empty();
  for (const std::string& entry : program.lists.front().gpus) {
    program.candidates.push_back(needs_keys ? identify_gpu(program, entry) : GpuCandidate{});
  }
}

// An index depends on the GPUs that a process can see, unlike a UUID or an address.
GpuCandidate GpuAssignment::identify_gpu(const Program& program, std::string entry) const {
  const std::string_view name = program.lists.front().variable_name;
  size_t index = 0;
  if (name != kRocmListVariable && !name.starts_with("ZE_") && has_only_rocm_devices() &&
      std::from_chars(entry.data(), entry.data() + entry.size(), index).ec == std::errc() &&
      index < program.rocm_gpus.size()) {
    entry = program.rocm_gpus[index];
  }
  // The default for GPUs with several tiles is FLAT. A discovered list sets COMPOSITE.
  if (name.starts_with("ZE_") && !program.has_composite_hierarchy &&
      program.lists.front().order_variable.empty()) {
    entry = convert_flat_index(list_gpu_devices(), entry);
  }
  const GpuDevice* device = find_gpu_device(list_gpu_devices(), name, entry, program.has_pci_order);
  if (device == nullptr) {
    const bool is_uuid = entry.find('-') != std::string::npos;
    return {is_uuid ? entry : fmt::format("{}/{}", scope_, entry)};
  }
  // The partitions of one of AMD's GPUs can have equal UUIDs.
  const bool uses_uuid =
      name.starts_with("CUDA_") && device->variable_name == name && !device->uuid.empty();
  std::string key = uses_uuid ? device->uuid : device->address;
  if (name.starts_with("ZE_")) {
    const size_t offset = entry.find('.');
    key += offset == std::string::npos ? kAllTiles : std::string_view(entry).substr(offset);
  }
  return {std::move(key), device->near_cpus};
}

void GpuAssignment::reserve_exclusive_gpus(std::span<const std::vector<uint32_t>> cpu_masks) {
  std::vector<GpuDemand> demands;
  for (const auto& [rank, bound] : ranks_) {
    const Program& program = programs_[bound.program_index];
    demands.push_back({program.candidates, program.binding.gpus_per_rank});
    if (cpu_masks.empty()) continue;
    for (const uint32_t number : cpu_masks[bound.local_rank]) demands.back().cpus.insert(number);
  }
  auto selections = select_gpus(demands, [this](const std::string& key) {
    return reserve_gpu(key, "0") && reserve_gpu(key, get_job_marker(job_id_));
  });
  auto selection = selections.begin();
  for (auto& [rank, bound] : ranks_) {
    bound.gpu_indexes = std::move(*selection++);
    bound.reserved_count = bound.gpu_indexes.size();
    if (bound.gpu_indexes.size() == demands.front().gpu_count) continue;
    reservations_.clear();
    report_shortage(demands);
  }
}

void GpuAssignment::report_shortage(std::span<const GpuDemand> demands) const {
  const size_t rank_count = demands.size();
  const std::string prefix =
      fmt::format("{} rank(s) need {} GPU(s) each, but ", rank_count, demands.front().gpu_count);
  const uint32_t capacity = count_fitting_ranks(demands, [](const auto&) { return true; });
  if (capacity < rank_count) {
    const auto& lists = programs_.front().lists;
    const char* absence =
        is_in_slurm_job_ ? "the Slurm job has no GPU list there" : "the node has none";
    throw ShortageError(
        {wire::ShortageKind::Permanent, capacity},
        prefix + (lists.empty() ? absence
                                : fmt::format("they may use only {}={}", lists[0].variable_name,
                                              fmt::join(lists[0].gpus, ","))));
  }
  const auto is_released_without_job = [&](const std::string& key) {
    return find_holder(key, get_job_marker(job_id_)) == Holder::kNone &&
           find_holder(key, get_job_marker(parent_job_id_)) == Holder::kNone;
  };
  if (count_fitting_ranks(demands, is_released_without_job) < rank_count) {
    throw std::runtime_error(
        prefix +
        "the job's other nodes on this machine, or the job that has launched it, hold them");
  }
  const uint32_t free_count = count_fitting_ranks(
      demands, [&](const std::string& key) { return find_holder(key, "0") == Holder::kNone; });
  const bool has_other_holder = std::ranges::any_of(programs_, [&](const Program& program) {
    return std::ranges::any_of(program.candidates, [&](const GpuCandidate& candidate) {
      return find_holder(candidate.key, "0") == Holder::kOtherProcess;
    });
  });
  // A holder may have ended since the selection.
  throw ShortageError(
      {has_other_holder ? wire::ShortageKind::OtherProcess : wire::ShortageKind::OwnJobs,
       std::min<uint32_t>(free_count, rank_count - 1)},
      prefix + "other jobs hold them");
}

void GpuAssignment::reserve_shared_gpus(const Program& program, BoundRank& rank) {
  const wire::GpuBindingT& binding = program.binding;
  const size_t gpu_count = program.candidates.size();
  std::vector<size_t>& indexes = rank.gpu_indexes;
  for (size_t index = 0; index < gpu_count && indexes.size() < binding.gpus_per_rank; ++index) {
    for (uint32_t use = 0; use < binding.ranks_per_gpu; ++use) {
      if (reserve_gpu(program.candidates[index].key, std::to_string(use))) {
        indexes.push_back(index);
        break;
      }
    }
  }
  rank.reserved_count = indexes.size();
  if (indexes.size() < binding.gpus_per_rank) {
    warning_ = "ranks share GPUs, or have fewer than their binding requests: too few are free";
  }
  while (indexes.size() < std::min<size_t>(binding.gpus_per_rank, gpu_count)) {
    const size_t index = shared_use_count_++ % gpu_count;
    if (std::ranges::count(indexes, index) == 0) indexes.push_back(index);
  }
}

void GpuAssignment::release_rank_gpus(Rank rank) {
  const auto entry = ranks_.find(rank);
  if (entry == ranks_.end()) return;
  BoundRank& bound = entry->second;
  const Program& program = programs_[bound.program_index];
  for (const size_t index :
       std::span(bound.gpu_indexes).first(std::exchange(bound.reserved_count, 0))) {
    const auto [first, end] = reservations_.equal_range(program.candidates[index].key);
    // Each rank that shares the GPU has one of its reservations.
    reservations_.erase(first,
                        program.binding.is_exclusive || first == end ? end : std::next(first));
  }
}

bool GpuAssignment::reserve_gpu(const std::string& key, std::string_view use) {
  std::vector<Reservation> parts;
  for (const std::string& name : list_reservation_names(key, use)) {
    auto reservation = Reservation::acquire(name);
    if (!reservation) return false;
    parts.push_back(std::move(*reservation));
  }
  reservations_.emplace(key, std::move(parts));
  return true;
}

std::vector<const GpuAssignment::BoundRank*> GpuAssignment::list_visible_ranks(
    const BoundRank& rank) const {
  if (!programs_[rank.program_index].binding.shows_job_gpus) return {&rank};
  std::vector<const BoundRank*> ranks;
  ranks.reserve(ranks_.size());
  for (const auto& [number, bound] : ranks_) ranks.push_back(&bound);
  return ranks;
}

IndexSet GpuAssignment::get_own_devices(Rank rank) const {
  const auto entry = ranks_.find(rank);
  if (entry == ranks_.end() || entry->second.gpu_indexes.empty()) return {};
  const BoundRank& bound = entry->second;
  const uint32_t count = bound.gpu_indexes.size();
  const bool shows_job_gpus = programs_[bound.program_index].binding.shows_job_gpus;
  const uint32_t first = shows_job_gpus ? bound.local_rank * count : 0;
  return IndexSet({first, first + count});
}

void GpuAssignment::append_rank_variables(Rank rank, std::vector<std::string>& environment) const {
  const auto entry = ranks_.find(rank);
  if (entry == ranks_.end() || entry->second.gpu_indexes.empty()) return;
  for (const GpuList& list : programs_[entry->second.program_index].lists) {
    std::vector<std::string> gpus;
    for (const BoundRank* visible : list_visible_ranks(entry->second)) {
      const auto& lists = programs_[visible->program_index].lists;
      const auto own_list = std::ranges::find(lists, list.variable_name, &GpuList::variable_name);
      if (own_list == lists.end()) continue;
      for (const size_t index : visible->gpu_indexes) {
        gpus.push_back(list.is_relative ? std::to_string(gpus.size()) : own_list->gpus[index]);
      }
    }
    const std::string value = fmt::format("{}", fmt::join(gpus, ","));
    environment.push_back(fmt::format("{}={}", list.variable_name, value));
    if (!list.order_variable.empty()) environment.emplace_back(list.order_variable);
    if (!list.is_explicit && !list.is_relative) {
      os::set_variable(environment, "BANYAN_ASSIGNED_GPUS=" + value);
    }
  }
}

}  // namespace banyan
