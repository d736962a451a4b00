#include "core/transfer/pull_planner.hpp"

#include <algorithm>

namespace banyan {
namespace {

constexpr size_t kHolderWindowBytes = size_t{1} << 20;
constexpr size_t kSharedWindowBytes = size_t{2} << 20;

}  // namespace

PullPlanner::Holder& PullPlanner::get_holder(NodeIndex node) {
  const auto [entry, is_new] = holders_.try_emplace(node);
  if (is_new) {
    entry->second.node = node;
    entry->second.is_local = table_.get_machine_index(node) == table_.get_machine_index(self_);
  }
  return entry->second;
}

void PullPlanner::set_holder_progress(NodeIndex holder, uint64_t held_bytes) {
  get_holder(holder).held_bytes = held_bytes;
}

void PullPlanner::enqueue_candidate(Holder& holder, NodeIndex owner, const Download& download) {
  auto& candidates = download.is_urgent ? holder.urgent_candidates : holder.candidates;
  if (candidates.empty() || candidates.back() != owner) candidates.push_back(owner);
}

void PullPlanner::release_source(NodeIndex owner, Download& download) {
  download.source = nullptr;
  download.requested_count = download.held_count;
  for (const Offer& offer : download.offers) enqueue_candidate(*offer.holder, owner, download);
}

void PullPlanner::add_offer(NodeIndex holder, const wire::ContributionPrefix& offer,
                            uint32_t held_count) {
  if (offer.held_count() <= held_count) return;
  Holder& sender = get_holder(holder);
  Download& download = downloads_[offer.owner()];
  download.held_count = held_count;
  download.requested_count = std::max(download.requested_count, held_count);
  download.mean_slice_size = std::max(1U, offer.mean_slice_size());
  std::erase_if(download.offers, [&](const Offer& earlier) { return earlier.holder == &sender; });
  download.offers.push_back({&sender, offer.held_count()});
  enqueue_candidate(sender, offer.owner(), download);
}

void PullPlanner::mark_urgent(NodeIndex owner) {
  Download& download = downloads_[owner];
  if (std::exchange(download.is_urgent, true)) return;
  for (const Offer& offer : download.offers) enqueue_candidate(*offer.holder, owner, download);
}

void PullPlanner::record_delivery(NodeIndex holder, const wire::ContributionPrefix& prefix) {
  Holder& sender = get_holder(holder);
  const size_t size = downloads_[prefix.owner()].mean_slice_size;
  throughputs_[sender.is_local ? 1 : 0].interval_bytes += size;
  sender.requested_bytes -= std::min(sender.requested_bytes, size);
  sender.due_bytes -= std::min(sender.due_bytes, size);
  if (sender.requested_bytes == 0) sender.is_stalled = false;
}

void PullPlanner::record_progress(const wire::ContributionPrefix& prefix) {
  if (downloads_.find_value(prefix.owner()) == nullptr) return;  // never offered
  Download& download = downloads_[prefix.owner()];
  download.held_count = prefix.held_count();
  std::erase_if(download.offers,
                [&](const Offer& offer) { return offer.held_count <= download.held_count; });
  if (download.offers.empty()) download.offers = std::vector<Offer>();
  if (download.held_count >= download.requested_count) release_source(prefix.owner(), download);
}

void PullPlanner::plan_urgent_requests(Updates& updates) {
  for (auto& [node, holder] : holders_) {
    if (holder.is_stalled) continue;
    request_candidates(holder, holder.urgent_candidates, 2 * kHolderWindowBytes, updates);
  }
}

void PullPlanner::plan_background_requests(Updates& updates) {
  if (is_paused_) return;
  fill_window(/*is_local=*/false, updates);
  fill_window(/*is_local=*/true, updates);
}

// Windows are refilled only when they are half empty, so that requests travel in batches.
void PullPlanner::fill_window(bool is_local, Updates& updates) {
  std::vector<Holder*> holders;
  size_t total_bytes = 0;
  for (auto& [node, holder] : holders_) {
    if (holder.is_local != is_local || holder.is_stalled) continue;
    total_bytes += holder.requested_bytes;
    if (holder.requested_bytes <= kHolderWindowBytes / 2) holders.push_back(&holder);
  }
  std::ranges::stable_sort(holders, std::greater(), &Holder::held_bytes);
  for (Holder* holder : holders) {
    if (total_bytes > kSharedWindowBytes - kHolderWindowBytes / 2) return;
    const size_t other_bytes = total_bytes - holder->requested_bytes;
    request_candidates(*holder, holder->candidates,
                       std::min(kHolderWindowBytes, kSharedWindowBytes - other_bytes), updates);
    total_bytes = other_bytes + holder->requested_bytes;
  }
}

void PullPlanner::request_candidates(Holder& holder, std::deque<NodeIndex>& candidates,
                                     size_t limit_bytes, Updates& updates) {
  while (!candidates.empty() && holder.requested_bytes < limit_bytes) {
    const NodeIndex owner = candidates.front();
    Download& download = downloads_[owner];
    const auto offer = std::ranges::find(download.offers, &holder, &Offer::holder);
    if (offer == download.offers.end() || offer->held_count <= download.requested_count ||
        (download.source != nullptr && download.source != &holder)) {
      candidates.pop_front();
      continue;
    }
    const uint32_t first = download.requested_count;
    const size_t free_count =
        (limit_bytes - holder.requested_bytes - 1) / download.mean_slice_size + 1;
    const size_t count = std::min<size_t>(offer->held_count - first, free_count);
    download.source = &holder;
    download.requested_count += static_cast<uint32_t>(count);
    holder.requested_bytes += count * download.mean_slice_size;
    updates[holder.node].requests.emplace_back(owner, first, download.requested_count);
  }
}

bool PullPlanner::has_pending_requests() const {
  return std::ranges::any_of(holders_, [](const auto& entry) {
    return entry.second.requested_bytes > 0 && !entry.second.is_stalled;
  });
}

void PullPlanner::check_stalls() {
  std::array<bool, 2> is_saturated{};
  for (size_t index = 0; index < throughputs_.size(); ++index) {
    auto& [interval_bytes, peak_interval_bytes] = throughputs_[index];
    peak_interval_bytes = std::max(peak_interval_bytes, interval_bytes);
    is_saturated[index] = std::exchange(interval_bytes, 0) > peak_interval_bytes / 4;
  }
  for (auto& [node, holder] : holders_) {
    if (holder.is_stalled) continue;
    const bool is_overdue = std::exchange(holder.due_bytes, holder.requested_bytes) > 0;
    if (is_overdue && !is_saturated[holder.is_local ? 1 : 0]) mark_stalled(node);
  }
}

void PullPlanner::mark_stalled(NodeIndex holder) {
  const auto entry = holders_.find(holder);
  if (entry == holders_.end()) return;
  entry->second.is_stalled = true;
  downloads_.visit_entries([&](NodeIndex owner, Download& download) {
    if (download.source == &entry->second) release_source(owner, download);
  });
}

}  // namespace banyan
