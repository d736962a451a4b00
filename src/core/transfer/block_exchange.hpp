// Gives every node of a fence the blocks that the others contribute: a node's transfers by fence.
// transfer.hpp has the protocol.
#pragma once

#include <functional>
#include <map>

#include "core/store/store.hpp"
#include "core/transfer/transfer.hpp"

namespace banyan {

class BlockExchange {
 public:
  // Only is_retired runs inside a call to the BlockExchange. The others may erase the transfer.
  struct Callbacks {
    // Whether the fence has ended on this node, so that its frames must be dropped.
    std::function<bool(const FenceId&)> is_retired;
    // The transfer has left kIncomplete.
    std::function<void(const FenceId&)> on_state_changed;
    // Optional. This node has received the whole contribution of `owner`.
    std::function<void(const FenceId&, NodeIndex owner)> on_contribution_held;
    // Optional. A peer's pull_contribution waits for a contribution that this node lacks.
    std::function<void(const FenceId&, NodeIndex owner)> on_contribution_missing;
    // Optional. Runs before the others, and must not erase the transfer.
    std::function<void(const FenceId&, NodeIndex sender)> on_chunk;
  };

  BlockExchange(Mesh& mesh, Store& store, Callbacks callbacks);

  // The channel for the job's transfers among `nodes`.
  Channel select_channel(JobId job_id, const IndexSet& nodes);
  // Connects ahead of a transfer to which each of `nodes` contributes about expected_bytes.
  void open_channels(JobId job_id, const IndexSet& nodes, size_t expected_bytes);
  // Each of `nodes` calls this once per transfer.
  void contribute_slices(const FenceId& id, const IndexSet& nodes,
                         std::span<const StoredSlice> slices);
  // Pulls the contribution of `owner` ahead of all others. `holder` is any other member of `nodes`,
  // and offers it as soon as it has it. A further call adds a holder.
  void pull_contribution(const FenceId& id, const IndexSet& nodes, NodeIndex owner,
                         NodeIndex holder);
  // As Transfer::reserve_blocks.
  bool reserve_blocks(const FenceId& id, const IndexSet& nodes,
                      std::vector<wire::BlockRange> ranges);
  void release_reservation(const FenceId& id);
  void set_background_state(const FenceId& id, const IndexSet& nodes, BackgroundState state);
  // As Transfer::exclude_dead_nodes.
  void exclude_dead_nodes(const FenceId& id);

  TransferState get_state(const FenceId& id) const;
  // The number of contributions that this node lacks.
  uint32_t get_missing_count(const FenceId& id) const;
  size_t get_started_block_bytes(const FenceId& id) const;
  bool holds_contribution(const FenceId& id, NodeIndex owner) const {
    return find_contribution(id, owner) != nullptr;
  }
  // Returns nullptr unless this node holds the whole contribution.
  const std::vector<StoredSlice>* find_contribution(const FenceId& id, NodeIndex owner) const;
  // Both make the blocks that this node holds visible, and ignore an unknown `id`.
  void publish_blocks(const FenceId& id);
  void publish_contribution(const FenceId& id, NodeIndex owner);
  // As Transfer::discard_contributions.
  void discard_blocks(const FenceId& id);

  void erase_transfer(const FenceId& id) { transfers_.erase(id); }
  void erase_retired_transfers();
  size_t get_transfer_count() const { return transfers_.size(); }

 private:
  Transfer* find_or_create_transfer(const FenceId& id, const IndexSet& nodes);
  // Runs `handler` on the transfer that `message` names, and then the callbacks.
  template <typename Message, typename Handler>
  void dispatch_message(const Message& message, Handler handler);

  Mesh& mesh_;
  Store& store_;
  Callbacks callbacks_;
  std::map<FenceId, Transfer> transfers_;
};

}  // namespace banyan
