#include "cli/hosts/slot_claims.hpp"

#include <fcntl.h>
#include <xxhash.h>

#include <algorithm>
#include <map>

#include "cli/text/diagnostic.hpp"
#include "cli/text/usage_error.hpp"
#include "core/job/slot_allocation.hpp"
#include "core/topology/job_map.hpp"
#include "os/io/abstract_name.hpp"
#include "os/io/system_error.hpp"

namespace banyan::cli {
namespace {

// Launches with different CPUs per rank have different slot counts, so they claim fractions of a
// host. A unit is one byte of the locked file.
constexpr uint32_t kUnitsPerHost = 1U << 16;
constexpr int kUnitIndexBits = 31;
static_assert(uint64_t{kUnitsPerHost} * kMaxNodeCount <= uint64_t{1} << kUnitIndexBits);

IndexSet get_free_units(uint32_t host_index, const IndexSet& claimed_units) {
  return IndexSet({host_index * kUnitsPerHost, (host_index + 1) * kUnitsPerHost}) - claimed_units;
}

}  // namespace

SlotClaims::SlotClaims(std::string_view slurm_job_id, HostList hosts)
    : hosts_(std::move(hosts)),
      file_(os::check_result(::open("/proc/self/ns/net", O_RDONLY | O_CLOEXEC),
                             "cannot open /proc/self/ns/net")) {
  std::string key(slurm_job_id);
  for (const Host& host : hosts_) key.append(",").append(host.name);
  first_offset_ = static_cast<off_t>(XXH32(key.data(), key.size(), 0) >> 1) << kUnitIndexBits;
}

Placement SlotClaims::place_ranks(const PlacementRequest& request) {
  Placement placement = cli::place_ranks(hosts_, request);
  const os::FileDescriptor lock = lock_claims();
  const IndexSet claimed_units = find_claimed_units();
  auto units = select_units(placement, claimed_units);
  if (!units) {
    PlacementRequest same_size = request;
    same_size.rank_count =
        placement.rank_count / placement.member_maps.size() * request.member_count;
    auto other_placement = place_on_free_slots(claimed_units, same_size);
    if (other_placement) units = select_units(*other_placement, claimed_units);
    if (other_placement && units) placement = std::move(*other_placement);
  }
  claim_units(units);
  return placement;
}

void SlotClaims::claim_slots(const Placement& placement) {
  const os::FileDescriptor lock = lock_claims();
  claim_units(select_units(placement, find_claimed_units()));
}

os::FileDescriptor SlotClaims::lock_claims() const {
  return os::lock_abstract_name(fmt::format("banyan/slots/{}", first_offset_));
}

void SlotClaims::claim_units(const std::optional<IndexSet>& units) {
  if (!units) {
    print_diagnostic(
        "banyan: the ranks share slots with another launch of this Slurm job, because too few "
        "are free\n");
    return;
  }
  for (const IndexRange range : units->get_ranges()) {
    struct flock claim {
      .l_type = F_RDLCK, .l_start = first_offset_ + range.first, .l_len = range.size()
    };
    os::check_result(::fcntl(file_.get(), F_SETLK, &claim), "cannot claim slots");
  }
}

// F_GETLK returns any one lock in a range.
IndexSet SlotClaims::find_claimed_units() const {
  IndexSet claimed_units;
  std::vector<IndexRange> ranges{{0, static_cast<uint32_t>(hosts_.size()) * kUnitsPerHost}};
  while (!ranges.empty()) {
    const IndexRange range = ranges.back();
    ranges.pop_back();
    struct flock claim {
      .l_type = F_WRLCK, .l_start = first_offset_ + range.first, .l_len = range.size()
    };
    os::check_result(::fcntl(file_.get(), F_GETLK, &claim), "cannot find claimed slots");
    if (claim.l_type == F_UNLCK) continue;
    const off_t start = claim.l_start - first_offset_;
    const off_t end = claim.l_len == 0 ? range.end : start + claim.l_len;
    const IndexRange claimed{static_cast<uint32_t>(std::max<off_t>(start, range.first)),
                             static_cast<uint32_t>(std::min<off_t>(end, range.end))};
    claimed_units.insert(claimed);
    if (range.first < claimed.first) ranges.push_back({range.first, claimed.first});
    if (claimed.end < range.end) ranges.push_back({claimed.end, range.end});
  }
  return claimed_units;
}

std::optional<Placement> SlotClaims::place_on_free_slots(const IndexSet& claimed_units,
                                                         const PlacementRequest& request) const {
  HostList hosts;
  for (uint32_t index = 0; index < hosts_.size(); ++index) {
    Host host = hosts_[index];
    const uint32_t slot_count = host.slot_count.value_or(1);
    host.slot_count = get_free_units(index, claimed_units).size() * slot_count / kUnitsPerHost;
    if (host.slot_count >= std::min(request.ranks_per_node.value_or(1), slot_count)) {
      hosts.push_back(std::move(host));
    }
  }
  std::ranges::stable_sort(hosts, std::greater<>(), &Host::slot_count);
  try {
    return hosts.empty() ? std::nullopt : std::optional(cli::place_ranks(hosts, request));
  } catch (const UsageError&) {
    return std::nullopt;
  }
}

std::optional<IndexSet> SlotClaims::select_units(const Placement& placement,
                                                 const IndexSet& claimed_units) const {
  std::vector<uint32_t> rank_counts;
  for (const RankMap& map : placement.member_maps) {
    add_rank_counts(JobMap::from_blocks(map).value(), rank_counts);
  }
  std::map<std::string_view, uint32_t> host_rank_counts;
  for (size_t node = 0; node < rank_counts.size(); ++node) {
    host_rank_counts[placement.node_hosts[node]] = rank_counts[node];
  }
  IndexSet units;
  for (uint32_t index = 0; index < hosts_.size(); ++index) {
    const uint32_t slot_count = hosts_[index].slot_count.value_or(1);
    uint32_t missing_count =
        std::min(host_rank_counts[hosts_[index].name], slot_count) * kUnitsPerHost / slot_count;
    const IndexSet free_units = get_free_units(index, claimed_units);
    for (const IndexRange range : free_units.get_ranges()) {
      const uint32_t count = std::min(range.size(), missing_count);
      if (count > 0) units.insert({range.first, range.first + count});
      missing_count -= count;
    }
    if (missing_count > 0) return std::nullopt;
  }
  return units;
}

}  // namespace banyan::cli
