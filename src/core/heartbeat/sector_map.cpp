#include "core/heartbeat/sector_map.hpp"

#include <algorithm>

#include "core/base/invariant.hpp"
#include "core/heartbeat/timing.hpp"

namespace banyan::membership {
namespace {

// About as many new peers as a machine reaches in one round.
constexpr uint32_t kMinSectorSize = 32;
// While responsive nodes are scarce, the sectors per delegate double up to this count.
constexpr uint32_t kMaxSectorsPerDelegate = 8;
constexpr Round kRoundsPerDoubling = 2;
// A delegate's first report includes the root's first contact with it.
constexpr Round kFirstReportTimeout = to_rounds(kRootTimeout);
constexpr Round kReportTimeout = to_rounds(kSuspicionTimeout);
// From a sector's first report until its silent targets get a second delegate.
constexpr Round kSecondDelegateDelay = to_rounds(kBypassTimeout);

}  // namespace

SectorMap::SectorMap(uint32_t node_count, const IndexSet& dead_nodes) {
  const std::vector<NodeIndex> nodes = (IndexSet({0, node_count}) - dead_nodes).to_vector();
  const size_t size =
      std::max<size_t>(kMinSectorSize, (nodes.size() + kMaxSectorCount - 1) / kMaxSectorCount);
  for (NodeIndex first = 0; first < node_count; first = sectors_.back().nodes.end) {
    const size_t end_position = (sectors_.size() + 1) * size;
    sectors_.push_back(
        {.nodes = {first, end_position < nodes.size() ? nodes[end_position] : node_count},
         .report_timeout = kFirstReportTimeout});
  }
  check_invariant(sectors_.size() <= kMaxSectorCount, "the root has a bounded number of delegates");
}

// A search that is in progress keeps its delegates.
void SectorMap::set_node_count(uint32_t node_count, const IndexSet& dead_nodes) {
  if (node_count == sectors_.back().nodes.end) return;
  if (delegates_.empty()) {
    sectors_ = SectorMap(node_count, dead_nodes).sectors_;
  } else {
    sectors_.back().nodes.end = node_count;
  }
}

void SectorMap::start_round(const IndexSet& targets, const IndexSet& responsive_nodes) {
  ++round_;
  if (targets.empty() && targets_.empty() && delegates_.empty()) return;
  shortage_round_count_ = get_unassigned_targets().empty() ? 0 : shortage_round_count_ + 1;
  targets_ = targets;
  IndexSet searched_nodes;
  for (Sector& sector : sectors_) {
    if (!targets.intersects(sector.nodes)) {
      release_sector(sector);
      sector.report_timeout = kFirstReportTimeout;
    } else if (round_ >= sector.first_report_round.value_or(round_) + kSecondDelegateDelay) {
      searched_nodes.insert(sector.nodes);
    }
  }
  late_targets_ = (late_targets_ | (searched_nodes - responsive_nodes)) & targets;
  if (targets.empty()) replaced_delegates_ = {};
  replace_silent_delegates(responsive_nodes);
}

IndexSet SectorMap::get_silent_delegates() const {
  IndexSet nodes;
  for (const auto& [node, delegate] : delegates_) {
    if (round_ >= delegate.deadline_round) nodes.insert(node);
  }
  return nodes;
}

// In an outage no node is responsive, and the delegates remain. The scan may find a node before
// their links have recovered, so they then get as long as for a first report.
void SectorMap::replace_silent_delegates(const IndexSet& responsive_nodes) {
  const IndexSet silent_delegates = get_silent_delegates();
  if (silent_delegates.empty()) return;
  if (silent_delegates.contains(responsive_nodes)) {
    replacement_round_ = round_ + 1 + kFirstReportTimeout;
  }
  if (round_ < replacement_round_) return;
  replaced_delegates_ |= silent_delegates;
  if (replaced_delegates_.contains(responsive_nodes)) replaced_delegates_ = silent_delegates;
  for (Sector& sector : sectors_) {
    if (!sector.delegate || !silent_delegates.contains(*sector.delegate)) continue;
    // A delegate that answers heartbeats may only be slow, and so may its replacement.
    if (responsive_nodes.contains(*sector.delegate)) {
      sector.report_timeout = std::min(2 * sector.report_timeout, to_rounds(kLeaseDuration));
    }
    release_sector(sector);
  }
}

std::vector<NodeIndex> SectorMap::assign_sectors(const IndexSet& responsive_nodes) {
  if (targets_.empty()) return {};
  const IndexSet usable_nodes = responsive_nodes - replaced_delegates_;
  IndexSet idle_nodes = usable_nodes;
  for (const auto& [node, delegate] : delegates_) idle_nodes.erase(node);
  std::vector<NodeIndex> chosen_nodes;
  const auto choose_node = [&](Sector& sector, NodeIndex node) {
    assign_sector(sector, node);
    idle_nodes.erase(node);
    chosen_nodes.push_back(node);
  };
  // The sector's own nodes are spread over the machines as the sectors are.
  for (Sector& sector : sectors_) {
    if (is_unassigned(sector) && idle_nodes.intersects(sector.nodes)) {
      choose_node(sector, *idle_nodes.find_next(sector.nodes.first));
    }
  }
  const auto is_shared = [&](const Sector& sector) {
    return sector.delegate && delegates_.at(*sector.delegate).sector_count > 1;
  };
  for (const bool moves_shared_sectors : {false, true}) {
    for (Sector& sector : sectors_) {
      if (idle_nodes.empty()) break;
      if (!(moves_shared_sectors ? is_shared(sector) : is_unassigned(sector))) continue;
      choose_node(
          sector,
          idle_nodes.find_next(sector.nodes.first).value_or(idle_nodes.get_ranges().front().first));
    }
  }
  uint32_t max_sector_count = 1;
  for (Round count = kRoundsPerDoubling;
       count <= shortage_round_count_ && max_sector_count < kMaxSectorsPerDelegate;
       count += kRoundsPerDoubling) {
    max_sector_count *= 2;
  }
  for (Sector& sector : sectors_) {
    if (!is_unassigned(sector)) continue;
    const auto entry = std::ranges::min_element(delegates_, {}, [&](const auto& other) {
      return usable_nodes.contains(other.first) ? other.second.sector_count : UINT32_MAX;
    });
    if (entry == delegates_.end() || !usable_nodes.contains(entry->first) ||
        entry->second.sector_count >= max_sector_count) {
      break;
    }
    choose_node(sector, entry->first);
  }
  return chosen_nodes;
}

void SectorMap::assign_sector(Sector& sector, NodeIndex node) {
  release_sector(sector);
  sector.delegate = node;
  const Delegate new_delegate{.deadline_round = round_ + sector.report_timeout};
  ++delegates_.try_emplace(node, new_delegate).first->second.sector_count;
}

void SectorMap::release_sector(Sector& sector) {
  sector.first_report_round.reset();
  const auto node = std::exchange(sector.delegate, std::nullopt);
  if (node && --delegates_.at(*node).sector_count == 0) delegates_.erase(*node);
}

void SectorMap::record_report(NodeIndex helper) {
  const auto entry = delegates_.find(helper);
  if (entry == delegates_.end()) return;
  entry->second.deadline_round =
      std::max(entry->second.deadline_round, round_ + 1 + kReportTimeout);
  for (Sector& sector : sectors_) {
    if (sector.delegate == helper && !sector.first_report_round) sector.first_report_round = round_;
  }
}

void SectorMap::remove_nodes(const IndexSet& nodes) {
  targets_ = targets_ - nodes;
  late_targets_ = late_targets_ - nodes;
  for (Sector& sector : sectors_) {
    if (sector.delegate && nodes.contains(*sector.delegate)) release_sector(sector);
  }
}

bool SectorMap::is_unassigned(const Sector& sector) const {
  return !sector.delegate && targets_.intersects(sector.nodes);
}

IndexSet SectorMap::get_unassigned_targets(const IndexSet& ignored_delegates) const {
  IndexSet nodes;
  for (const Sector& sector : sectors_) {
    if (!sector.delegate || ignored_delegates.contains(*sector.delegate)) {
      nodes.insert(sector.nodes);
    }
  }
  return nodes & targets_;
}

std::optional<NodeIndex> SectorMap::find_second_delegate(size_t sector_index) const {
  // It bounds the sectors for which one delegate is the second.
  constexpr size_t kMaxOffset = 2;
  for (size_t offset = 0; offset <= kMaxOffset; ++offset) {
    const Sector& other = sectors_[(sector_index + sectors_.size() / 2 + offset) % sectors_.size()];
    if (other.delegate && other.delegate != sectors_[sector_index].delegate) return other.delegate;
  }
  return std::nullopt;
}

std::map<NodeIndex, IndexSet> SectorMap::get_targets_by_delegate() const {
  std::map<NodeIndex, IndexSet> targets_by_delegate;
  if (delegates_.empty()) return targets_by_delegate;
  for (size_t index = 0; index < sectors_.size(); ++index) {
    const Sector& sector = sectors_[index];
    if (!sector.delegate) continue;
    targets_by_delegate[*sector.delegate] |= IndexSet(sector.nodes) & targets_;
    if (const auto second_delegate = find_second_delegate(index)) {
      targets_by_delegate[*second_delegate] |= IndexSet(sector.nodes) & late_targets_;
    }
  }
  return targets_by_delegate;
}

}  // namespace banyan::membership
