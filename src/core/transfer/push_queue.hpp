// Small contributions are pushed along the tree of transfer_tree.hpp, which takes the fewest links
// and no round trip. A link carries them in batches, the last as soon as the sender holds all of
// its side of the tree.
#pragma once

#include "core/transfer/transfer_sender.hpp"

namespace banyan {

// Whether a contribution of byte_count bytes to a transfer among node_count nodes is pushed.
bool is_pushed_contribution(size_t byte_count, uint32_t node_count);

class PushQueue {
 public:
  // `nodes` and `sender` must outlive the queue.
  PushQueue(Mesh& mesh, const IndexSet& nodes, TransferSender& sender)
      : mesh_(mesh), nodes_(nodes), sender_(sender), timer_(mesh.get_scheduler()) {}

  // Queues the slices of `prefix` from first_index for every tree neighbour but `source`.
  void add_slices(const wire::ContributionPrefix& prefix, uint32_t first_index, NodeIndex source);
  // Sends the complete batches, and the others if are_all_due or else after a timeout.
  void send_batches(bool are_all_due);

 private:
  struct TreeLink {
    NodeIndex node = 0;
    // Contributions from this side of the tree that have not been queued.
    uint32_t awaited_count = 0;
    size_t queued_bytes = 0;
    std::vector<wire::SliceRequest> queued_slices;
  };

  Mesh& mesh_;
  const IndexSet& nodes_;
  TransferSender& sender_;
  std::vector<TreeLink> tree_links_;  // computed on first use
  Timer timer_;
};

}  // namespace banyan
