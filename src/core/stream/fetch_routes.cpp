#include "core/stream/fetch_routes.hpp"

#include <algorithm>

#include "core/base/digits.hpp"

namespace banyan {
namespace {

// Above this radix, a further hop costs less than the further links.
constexpr uint32_t kMaxRadix = 18;

// The neighbours that may replace a silent relay. A radix with several digits is at least twice
// this.
constexpr int64_t kDetourCount = 2;

// The smallest radix that represents value_count values in the fewest digits.
uint32_t select_radix(uint32_t value_count) {
  for (uint32_t digit_count = 1;; ++digit_count) {
    const uint32_t radix = find_base(value_count, digit_count);
    if (radix <= kMaxRadix) return radix;
  }
}

}  // namespace

FetchRoutes::FetchRoutes(const std::vector<NodeGroup>& groups, NodeIndex self,
                         uint32_t max_distance)
    : self_(self),
      group_count_(std::ssize(groups)),
      max_distance_(max_distance),
      radix_(select_radix(2 * max_distance_)) {
  for (uint32_t index = 0; index < groups.size(); ++index) {
    if (index == 0 || groups[index].first_node != groups[index - 1].first_node + 1 ||
        groups[index].gateway != groups[index - 1].gateway + 1) {
      runs_.push_back({index, groups[index]});
    }
  }
  own_group_ = get_group(self);
}

NodeGroup FetchRoutes::get_group_at(int64_t index) const {
  const auto& [first_index, group] =
      *std::prev(std::ranges::upper_bound(runs_, index, {}, &GroupRun::first_index));
  const auto offset = static_cast<uint32_t>(index - first_index);
  return {group.first_node + offset, group.gateway + offset};
}

int64_t FetchRoutes::get_group(NodeIndex node) const {
  const auto next = std::ranges::partition_point(
      runs_, [node](const GroupRun& run) { return run.first_group.first_node <= node; });
  if (next == runs_.begin()) return -1;
  const auto& [first_index, group] = *std::prev(next);
  const int64_t end_index = next == runs_.end() ? group_count_ : next->first_index;
  return std::min<int64_t>(int64_t{first_index} + (node - group.first_node), end_index - 1);
}

IndexRange FetchRoutes::find_group_range(NodeIndex node) const {
  const int64_t group = get_group(node);
  return {get_group_at(group).first_node,
          group + 1 < group_count_ ? get_group_at(group + 1).first_node : kNodeIndexLimit};
}

int64_t FetchRoutes::get_signed_distance(NodeIndex target) const {
  const int64_t distance = (get_group(target) - own_group_ + group_count_) % group_count_;
  return 2 * distance <= group_count_ ? distance : distance - group_count_;
}

uint32_t FetchRoutes::get_distance(NodeIndex target) const {
  return static_cast<uint32_t>(std::abs(get_signed_distance(target)));
}

NodeIndex FetchRoutes::get_gateway(int64_t signed_distance) const {
  return get_group_at((own_group_ + group_count_ + signed_distance) % group_count_).gateway;
}

NodeIndex FetchRoutes::select_next_hop(NodeIndex target,
                                       const std::function<bool(NodeIndex)>& is_avoided) const {
  if (get_gateway(0) != self_ && !is_avoided(get_gateway(0))) return get_gateway(0);
  const int64_t signed_distance = get_signed_distance(target);
  const int64_t distance = std::abs(signed_distance);
  if (distance == 0) return target;
  int64_t unit = 1;
  while (unit * radix_ < 2 * distance) unit *= radix_;
  const int64_t step = (distance + (unit - 1) / 2) / unit * unit;
  const int64_t sign = signed_distance > 0 ? 1 : -1;
  const NodeIndex next_hop = get_gateway(sign * step);
  if (!is_avoided(next_hop)) return next_hop;
  // After a step of the next lower digit, the route passes another relay.
  for (int64_t digit = 1; unit > 1 && digit <= kDetourCount; ++digit) {
    const NodeIndex detour = get_gateway(sign * digit * (unit / radix_));
    if (!is_avoided(detour)) return detour;
  }
  return target;
}

uint32_t FetchRoutes::count_hops() const {
  uint32_t hop_count = 1;
  if (get_gateway(0) != self_) return hop_count;
  for (uint32_t unit = radix_; unit < 2 * max_distance_; unit *= radix_) ++hop_count;
  return hop_count;
}

IndexSet FetchRoutes::get_neighbours() const {
  if (get_gateway(0) != self_) return IndexSet::from_indexes({get_gateway(0)});
  IndexSet neighbours;
  const int64_t value_count = 2 * int64_t{max_distance_};
  for (int64_t unit = 1; unit < value_count; unit *= radix_) {
    for (int64_t digit = 1; digit <= radix_ / 2 && (2 * digit - 1) * unit < value_count; ++digit) {
      neighbours.insert(get_gateway(digit * unit));
      neighbours.insert(get_gateway(-digit * unit));
    }
  }
  neighbours.erase(self_);
  return neighbours;
}

}  // namespace banyan
