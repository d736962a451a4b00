#include "core/queue/state/rank_limits.hpp"

#include <algorithm>

namespace banyan {
namespace {

constexpr Duration kMinExpiryDelay = std::chrono::milliseconds(250);
constexpr Duration kMaxExpiryDelay = std::chrono::seconds(8);
// Per node. A forgotten capacity costs one more refusal.
constexpr size_t kMaxClassCount = 256;

uint32_t find_count(const std::map<uint64_t, uint32_t>& counts, uint64_t resource_class) {
  const auto entry = counts.find(resource_class);
  return entry == counts.end() ? UINT32_MAX : entry->second;
}

}  // namespace

uint32_t RankLimits::get_capacity(uint64_t resource_class, NodeIndex node) const {
  if (resource_class == 0) return UINT32_MAX;
  const auto entry = nodes_.find(node);
  return entry == nodes_.end() ? UINT32_MAX : find_count(entry->second.capacities, resource_class);
}

uint32_t RankLimits::get_free_count(uint64_t resource_class, NodeIndex node) const {
  if (resource_class == 0) return UINT32_MAX;
  const auto entry = nodes_.find(node);
  if (entry == nodes_.end()) return UINT32_MAX;
  const NodeLimits& limits = entry->second;
  if (limits.preparing_run_id != 0) return 0;
  return std::min(find_count(limits.capacities, resource_class),
                  find_count(limits.free_counts, resource_class));
}

template <typename Function>
void RankLimits::visit_nodes(const IndexSet& nodes, Function function) {
  for (const IndexRange range : nodes.get_ranges()) {
    for (auto entry = nodes_.lower_bound(range.first);
         entry != nodes_.end() && entry->first < range.end; ++entry) {
      function(entry->second);
    }
  }
}

void RankLimits::start_preparation(JobId run_id, uint64_t resource_class, const IndexSet& nodes) {
  if (resource_class == 0) return;
  visit_nodes(nodes, [&](NodeLimits& limits) {
    limits.preparing_run_id = run_id;
    limits.has_recent_release = false;
  });
}

void RankLimits::complete_preparation(JobId run_id, const IndexSet& nodes) {
  bool has_raised_limit = false;
  visit_nodes(nodes, [&](NodeLimits& limits) {
    if (limits.preparing_run_id != run_id) return;
    limits.preparing_run_id = 0;
    has_raised_limit = true;
  });
  if (!has_raised_limit) return;
  expiry_delay_ = {};
  on_raised_();
}

void RankLimits::record_refusal(NodeIndex node, const wire::JobRefusedT& refusal,
                                bool has_other_ranks) {
  NodeLimits& limits = nodes_[node];
  const bool is_permanent = refusal.shortage_kind == wire::ShortageKind::Permanent;
  // The holder may have ended since, or have been a concurrent run that is refused too.
  if (!is_permanent && (limits.preparing_run_id != refusal.job_id || limits.has_recent_release)) {
    return;
  }
  CountsByClass& counts = is_permanent ? limits.capacities : limits.free_counts;
  if (counts.size() == kMaxClassCount) counts.clear();
  counts[refusal.resource_class] = refusal.max_rank_count;
  if (is_permanent || (refusal.shortage_kind == wire::ShortageKind::OwnJobs && has_other_ranks)) {
    return;
  }
  expiring_nodes_.insert(node);
  if (expiry_timer_.is_pending()) return;
  expiry_delay_ = std::clamp(2 * expiry_delay_, kMinExpiryDelay, kMaxExpiryDelay);
  expiry_timer_.start(expiry_delay_, [this] { expire_limits(); });
}

void RankLimits::release_resources(JobId run_id, uint64_t resource_class, const IndexSet& nodes) {
  bool was_preparing = false;
  visit_nodes(nodes, [&](NodeLimits& limits) {
    // No other run has been refused because of one that was prepared alone.
    if (limits.preparing_run_id == run_id) {
      limits.preparing_run_id = 0;
      was_preparing = true;
    } else {
      limits.free_counts.clear();
      limits.has_recent_release = true;
    }
  });
  // Its nodes may share their machine with others.
  if (resource_class != 0 && !was_preparing && !expiring_nodes_.empty()) expire_limits();
}

void RankLimits::forget_nodes(const IndexSet& nodes) {
  std::erase_if(nodes_, [&](const auto& entry) { return nodes.contains(entry.first); });
}

void RankLimits::expire_limits() {
  expiry_timer_.cancel();
  visit_nodes(std::exchange(expiring_nodes_, {}),
              [](NodeLimits& limits) { limits.free_counts.clear(); });
  on_raised_();
}

}  // namespace banyan
