#include "core/transfer/block_exchange.hpp"

#include "core/transfer/transfer_tree.hpp"

namespace banyan {

template <typename Message, typename Handler>
void BlockExchange::dispatch_message(const Message& message, Handler handler) {
  const FenceId id = decode_fence_id(message.id);
  Transfer* transfer = find_or_create_transfer(id, IndexSet::from_wire(message.nodes));
  if (transfer == nullptr) return;
  const TransferState previous_state = transfer->get_state();
  const Transfer::Events events = handler(*transfer);
  const bool has_state_changed = transfer->get_state() != previous_state;
  if (callbacks_.on_contribution_held) {
    for (const NodeIndex owner : events.completed_owners) {
      callbacks_.on_contribution_held(id, owner);
    }
  }
  if (callbacks_.on_contribution_missing) {
    for (const NodeIndex owner : events.missing_owners) {
      callbacks_.on_contribution_missing(id, owner);
    }
  }
  if (has_state_changed) callbacks_.on_state_changed(id);
}

BlockExchange::BlockExchange(Mesh& mesh, Store& store, Callbacks callbacks)
    : mesh_(mesh), store_(store), callbacks_(std::move(callbacks)) {
  mesh.get_dispatcher().add_handler<wire::TransferChunkT>(
      [this](const Sender& sender, const wire::TransferChunkT& chunk, const Frame& frame) {
        if (callbacks_.on_chunk) callbacks_.on_chunk(decode_fence_id(chunk.id), sender.node);
        dispatch_message(chunk, [&](Transfer& transfer) {
          return transfer.handle_chunk(sender.node, chunk, frame.payload.get_span());
        });
      });
  mesh.get_dispatcher().add_handler<wire::TransferUpdateT>(
      [this](const Sender& sender, const wire::TransferUpdateT& update) {
        dispatch_message(update, [&](Transfer& transfer) {
          return transfer.handle_update(sender.node, update);
        });
      });
}

Channel BlockExchange::select_channel(JobId job_id, const IndexSet& nodes) {
  JobStore* store = store_.find_job_store(job_id);
  if (store == nullptr) return Channel::kBulk;
  return store->get_channel_selector().select_channel(nodes, mesh_.get_view().dead_nodes);
}

// Only one end connects, because otherwise a pair of nodes would pay for two links.
void BlockExchange::open_channels(JobId job_id, const IndexSet& nodes, size_t expected_bytes) {
  if (select_channel(job_id, nodes) != Channel::kBulk) return;
  const NodeTable& table = mesh_.get_node_table();
  const NodeIndex self = mesh_.get_self();
  const auto open_channel = [&](NodeIndex node) {
    if (node < self) mesh_.open_channel(node, Channel::kBulk);
  };
  if (is_pushed_contribution(expected_bytes, nodes.size())) {
    std::ranges::for_each(get_transfer_neighbours(table, nodes, self), open_channel,
                          &TransferNeighbour::node);
  } else {
    std::ranges::for_each(TransferGraph(table, nodes, self).get_neighbours(), open_channel);
  }
}

void BlockExchange::contribute_slices(const FenceId& id, const IndexSet& nodes,
                                      std::span<const StoredSlice> slices) {
  if (Transfer* transfer = find_or_create_transfer(id, nodes)) transfer->contribute_slices(slices);
}

void BlockExchange::pull_contribution(const FenceId& id, const IndexSet& nodes, NodeIndex owner,
                                      NodeIndex holder) {
  if (Transfer* transfer = find_or_create_transfer(id, nodes)) {
    transfer->pull_contribution(owner, holder);
  }
}

bool BlockExchange::reserve_blocks(const FenceId& id, const IndexSet& nodes,
                                   std::vector<wire::BlockRange> ranges) {
  Transfer* transfer = find_or_create_transfer(id, nodes);
  return transfer != nullptr && transfer->reserve_blocks(std::move(ranges));
}

void BlockExchange::release_reservation(const FenceId& id) {
  const auto entry = transfers_.find(id);
  if (entry != transfers_.end()) entry->second.release_reservation();
}

void BlockExchange::set_background_state(const FenceId& id, const IndexSet& nodes,
                                         BackgroundState state) {
  if (Transfer* transfer = find_or_create_transfer(id, nodes)) {
    transfer->set_background_state(state);
  }
}

void BlockExchange::exclude_dead_nodes(const FenceId& id) {
  const auto entry = transfers_.find(id);
  if (entry != transfers_.end()) entry->second.exclude_dead_nodes();
}

TransferState BlockExchange::get_state(const FenceId& id) const {
  const auto entry = transfers_.find(id);
  return entry == transfers_.end() ? TransferState::kIncomplete : entry->second.get_state();
}

uint32_t BlockExchange::get_missing_count(const FenceId& id) const {
  const auto entry = transfers_.find(id);
  return entry == transfers_.end() ? 0 : entry->second.get_missing_count();
}

size_t BlockExchange::get_started_block_bytes(const FenceId& id) const {
  const auto entry = transfers_.find(id);
  return entry == transfers_.end() ? 0 : entry->second.get_started_block_bytes();
}

const std::vector<StoredSlice>* BlockExchange::find_contribution(const FenceId& id,
                                                                 NodeIndex owner) const {
  const auto entry = transfers_.find(id);
  return entry == transfers_.end() ? nullptr : entry->second.find_contribution(owner);
}

void BlockExchange::publish_blocks(const FenceId& id) {
  const auto entry = transfers_.find(id);
  if (entry != transfers_.end()) entry->second.publish_contributions();
}

void BlockExchange::publish_contribution(const FenceId& id, NodeIndex owner) {
  const auto entry = transfers_.find(id);
  if (entry != transfers_.end()) entry->second.publish_contribution(owner);
}

void BlockExchange::discard_blocks(const FenceId& id) {
  const auto entry = transfers_.find(id);
  if (entry != transfers_.end()) entry->second.discard_contributions();
}

void BlockExchange::erase_retired_transfers() {
  std::erase_if(transfers_, [&](const auto& entry) { return callbacks_.is_retired(entry.first); });
}

Transfer* BlockExchange::find_or_create_transfer(const FenceId& id, const IndexSet& nodes) {
  if (const auto entry = transfers_.find(id); entry != transfers_.end()) return &entry->second;
  JobStore* store = store_.find_job_store(id.job_id);
  if (store == nullptr || callbacks_.is_retired(id) || !nodes.contains(mesh_.get_self()) ||
      nodes.find_next(mesh_.get_node_table().get_node_count())) {
    return nullptr;
  }
  return &transfers_.try_emplace(id, mesh_, *store, id, nodes).first->second;
}

}  // namespace banyan
