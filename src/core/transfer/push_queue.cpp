#include "core/transfer/push_queue.hpp"

#include <algorithm>

#include "core/transfer/transfer_tree.hpp"

namespace banyan {
namespace {

// Bounds what all nodes together push, so pushes need no flow control.
constexpr size_t kMaxPushedTableBytes = size_t{8} << 20;
constexpr size_t kPushBatchBytes = size_t{256} << 10;
// Only a transfer that some node has not entered waits this long.
constexpr Duration kMaxPushDelay = std::chrono::milliseconds(50);

}  // namespace

bool is_pushed_contribution(size_t byte_count, uint32_t node_count) {
  return byte_count <= std::min(kMaxSliceSize, kMaxPushedTableBytes / node_count);
}

void PushQueue::add_slices(const wire::ContributionPrefix& prefix, uint32_t first_index,
                           NodeIndex source) {
  if (tree_links_.empty()) {
    for (const auto& [node, node_count] :
         get_transfer_neighbours(mesh_.get_node_table(), nodes_, mesh_.get_self())) {
      tree_links_.push_back({.node = node, .awaited_count = nodes_.size() - node_count});
    }
  }
  for (TreeLink& link : tree_links_) {
    if (link.node == source) continue;
    link.queued_slices.emplace_back(prefix.owner(), first_index, prefix.held_count());
    link.queued_bytes += size_t{prefix.held_count() - first_index} * prefix.mean_slice_size();
    if (prefix.held_count() == prefix.slice_count() && link.awaited_count > 0) --link.awaited_count;
  }
}

void PushQueue::send_batches(bool are_all_due) {
  for (TreeLink& link : tree_links_) {
    if (link.queued_slices.empty()) continue;
    if (are_all_due || link.awaited_count == 0 || link.queued_bytes >= kPushBatchBytes) {
      sender_.send_chunks(link.node, link.queued_slices, /*is_pushed=*/true);
      link.queued_slices.clear();
      link.queued_bytes = 0;
    } else {
      timer_.start_unless_pending(kMaxPushDelay, [this] { send_batches(/*are_all_due=*/true); });
    }
  }
}

}  // namespace banyan
