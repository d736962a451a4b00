#include "core/store/block_exchange.hpp"

#include <algorithm>

#include "core/store/transfer_tree.hpp"

namespace banyan {

BlockExchange::BlockExchange(Mesh& mesh, Store& store, Callbacks callbacks)
    : mesh_(mesh), store_(store), callbacks_(std::move(callbacks)) {
  mesh.get_dispatcher().add_handler<wire::TransferChunkT>(
      [this](const Sender& sender, const wire::TransferChunkT& chunk, const Frame& frame) {
        handle_chunk(sender.node, chunk, frame.payload.get_span());
      });
  mesh.get_dispatcher().add_handler<wire::TransferCreditT>(
      [this](const Sender& sender, const wire::TransferCreditT& credit) {
        handle_credit(sender.node, credit);
      });
}

void BlockExchange::open_channels(const IndexSet& nodes) {
  for (const NodeIndex node :
       get_transfer_neighbours(mesh_.get_node_table(), nodes, mesh_.get_self())) {
    mesh_.open_channel(node, Channel::kBulk);
  }
}

void BlockExchange::contribute_slices(const FenceId& id, const IndexSet& nodes,
                                      std::span<const StoredSlice> slices) {
  Transfer* transfer = find_or_create_transfer(id, nodes);
  if (transfer == nullptr) return;
  for (const StoredSlice& stored : slices) transfer->slices.push_back({stored, mesh_.get_self()});
  transfer->has_contributed = true;
  schedule_sending(*transfer);
}

TransferState BlockExchange::get_state(const FenceId& id) const {
  const auto entry = transfers_.find(id);
  if (entry == transfers_.end()) return TransferState::kIncomplete;
  const Transfer& transfer = entry->second;
  if (transfer.is_limit_exceeded) return TransferState::kLimitExceeded;
  const bool is_complete = transfer.has_contributed &&
                           std::ranges::all_of(transfer.neighbours, &Neighbour::has_received_last);
  return is_complete ? TransferState::kComplete : TransferState::kIncomplete;
}

void BlockExchange::publish_blocks(const FenceId& id) {
  const auto entry = transfers_.find(id);
  if (entry == transfers_.end()) return;
  for (const auto& [stored, sender] : entry->second.slices) {
    entry->second.store.publish_blocks(stored.slice.node(), stored.slice.version());
  }
}

void BlockExchange::erase_retired_transfers() {
  std::erase_if(transfers_, [&](const auto& entry) { return callbacks_.is_retired(entry.first); });
}

BlockExchange::Neighbour* BlockExchange::Transfer::find_neighbour(NodeIndex node) {
  const auto neighbour = std::ranges::find(neighbours, node, &Neighbour::node);
  return neighbour == neighbours.end() ? nullptr : &*neighbour;
}

BlockExchange::Transfer* BlockExchange::find_or_create_transfer(const FenceId& id,
                                                                const IndexSet& nodes) {
  if (const auto entry = transfers_.find(id); entry != transfers_.end()) return &entry->second;
  JobStore* store = store_.find_job_store(id.job_id);
  const NodeTable& table = mesh_.get_node_table();
  if (store == nullptr || callbacks_.is_retired(id) || !nodes.contains(mesh_.get_self()) ||
      nodes.find_next(table.get_node_count())) {
    return nullptr;
  }
  Transfer& transfer = transfers_.try_emplace(id, mesh_.get_scheduler(), *store).first->second;
  transfer.id = id;
  transfer.nodes = nodes;
  for (const NodeIndex node : get_transfer_neighbours(table, nodes, mesh_.get_self())) {
    transfer.neighbours.push_back({node});
  }
  return &transfer;
}

void BlockExchange::handle_chunk(NodeIndex sender, const wire::TransferChunkT& chunk,
                                 ByteSpan data) {
  const FenceId id = decode_fence_id(chunk.id);
  Transfer* transfer = find_or_create_transfer(id, IndexSet::from_wire(chunk.nodes));
  if (transfer == nullptr || transfer->is_limit_exceeded) return;
  Neighbour* neighbour = transfer->find_neighbour(sender);
  if (neighbour == nullptr) return;

  if (const auto slices = transfer->store.store_slices(chunk.slices, data)) {
    for (const StoredSlice& stored : *slices) transfer->slices.push_back({stored, sender});
    neighbour->has_received_last = chunk.is_last;
    grant_credit(*transfer, *neighbour, data.size());
    schedule_sending(*transfer);
  } else {
    transfer->is_limit_exceeded = true;
  }
  if (get_state(id) != TransferState::kIncomplete) callbacks_.on_state_changed(id);
}

void BlockExchange::grant_credit(const Transfer& transfer, Neighbour& neighbour,
                                 size_t byte_count) {
  neighbour.uncredited_bytes += byte_count;
  if (neighbour.uncredited_bytes < kWindowBytes / 4) return;
  wire::TransferCreditT credit;
  credit.id = encode_fence_id(transfer.id);
  credit.byte_count = std::exchange(neighbour.uncredited_bytes, 0);
  mesh_.send_frame(neighbour.node, Channel::kBulk, make_frame(credit));
}

void BlockExchange::handle_credit(NodeIndex sender, const wire::TransferCreditT& credit) {
  const auto entry = transfers_.find(decode_fence_id(credit.id));
  if (entry == transfers_.end()) return;
  if (Neighbour* neighbour = entry->second.find_neighbour(sender)) {
    neighbour->bytes_in_flight -= std::min(neighbour->bytes_in_flight, credit.byte_count);
    schedule_sending(entry->second);
  }
}

// The zero delay lets small slices that arrive together leave in one chunk.
void BlockExchange::schedule_sending(Transfer& transfer) {
  transfer.send_timer.start_unless_pending(Duration::zero(), [this, &transfer] {
    for (Neighbour& neighbour : transfer.neighbours) {
      while (send_chunk(transfer, neighbour)) {
      }
    }
  });
}

bool BlockExchange::send_chunk(const Transfer& transfer, Neighbour& neighbour) {
  if (neighbour.has_sent_last || neighbour.bytes_in_flight >= kWindowBytes) return false;

  // A chunk takes slices for as long as they are adjacent in the segment.
  wire::TransferChunkT chunk;
  size_t offset = 0;
  size_t size = 0;
  for (; neighbour.next_slice_index < transfer.slices.size(); ++neighbour.next_slice_index) {
    const auto& [stored, sender] = transfer.slices[neighbour.next_slice_index];
    if (sender == neighbour.node) continue;
    if (chunk.slices.empty()) {
      offset = stored.segment_offset;
    } else if (stored.segment_offset != offset + size ||
               size + stored.slice.size() > kMaxSliceSize) {
      break;
    }
    chunk.slices.push_back(stored.slice);
    size += stored.slice.size();
  }
  chunk.is_last = transfer.has_contributed &&
                  neighbour.next_slice_index == transfer.slices.size() &&
                  std::ranges::all_of(transfer.neighbours, [&](const Neighbour& other) {
                    return other.node == neighbour.node || other.has_received_last;
                  });
  if (chunk.slices.empty() && !chunk.is_last) return false;

  chunk.id = encode_fence_id(transfer.id);
  if (!std::exchange(neighbour.has_sent_first, true)) chunk.nodes = transfer.nodes.to_wire();
  neighbour.has_sent_last = chunk.is_last;
  neighbour.bytes_in_flight += size;
  mesh_.send_frame(neighbour.node, Channel::kBulk,
                   make_frame(chunk, transfer.store.get_bytes(offset, size)));
  return true;
}

}  // namespace banyan
