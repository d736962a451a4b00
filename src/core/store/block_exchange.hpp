// Gives every node of a fence the blocks that the others contribute. The fence protocol depends
// only on the public functions, not on the routes.
//
// Slices flood the tree of transfer_tree.hpp: a node stores each one and sends it on, straight from
// the segment, to its other neighbours, also before its own ranks have entered. Each direction of
// an edge has a credit window, and ends with a last chunk once the sender has contributed and its
// other neighbours have ended. Only participants relay, so a view change needs no repair: either
// the tree is intact or the fence fails.
#pragma once

#include <functional>
#include <map>

#include "core/store/fence_id.hpp"
#include "core/store/store.hpp"

namespace banyan {

enum class TransferState : uint8_t { kIncomplete, kComplete, kLimitExceeded };

class BlockExchange {
 public:
  static constexpr size_t kWindowBytes = size_t{2} << 20;

  struct Callbacks {
    // Whether the fence has ended on this node, so that its frames must be dropped.
    std::function<bool(const FenceId&)> is_retired;
    // The transfer has left kIncomplete. Never runs inside a call to the BlockExchange.
    std::function<void(const FenceId&)> on_state_changed;
  };

  BlockExchange(Mesh& mesh, Store& store, Callbacks callbacks);

  // Connects ahead of a transfer among `nodes`.
  void open_channels(const IndexSet& nodes);
  // Each of `nodes` calls this once per transfer.
  void contribute_slices(const FenceId& id, const IndexSet& nodes,
                         std::span<const StoredSlice> slices);
  TransferState get_state(const FenceId& id) const;
  // Makes the blocks of a complete transfer visible. Ignores an unknown `id`.
  void publish_blocks(const FenceId& id);
  void erase_transfer(const FenceId& id) { transfers_.erase(id); }
  void erase_retired_transfers();
  size_t get_transfer_count() const { return transfers_.size(); }

 private:
  struct Neighbour {
    NodeIndex node = 0;
    size_t next_slice_index = 0;
    size_t bytes_in_flight = 0;
    size_t uncredited_bytes = 0;  // received from this neighbour
    bool has_sent_first = false;
    bool has_sent_last = false;
    bool has_received_last = false;
  };
  struct QueuedSlice {
    StoredSlice stored;
    NodeIndex sender = 0;
  };
  struct Transfer {
    Transfer(Scheduler& scheduler, JobStore& store) : store(store), send_timer(scheduler) {}
    Neighbour* find_neighbour(NodeIndex node);

    JobStore& store;
    FenceId id;
    IndexSet nodes;
    std::vector<Neighbour> neighbours;
    std::vector<QueuedSlice> slices;  // in order of arrival
    bool has_contributed = false;
    bool is_limit_exceeded = false;
    Timer send_timer;
  };

  Transfer* find_or_create_transfer(const FenceId& id, const IndexSet& nodes);
  void handle_chunk(NodeIndex sender, const wire::TransferChunkT& chunk, ByteSpan data);
  void handle_credit(NodeIndex sender, const wire::TransferCreditT& credit);
  void grant_credit(const Transfer& transfer, Neighbour& neighbour, size_t byte_count);
  void schedule_sending(Transfer& transfer);
  // Returns false if there is nothing to send or no credit.
  bool send_chunk(const Transfer& transfer, Neighbour& neighbour);

  Mesh& mesh_;
  Store& store_;
  Callbacks callbacks_;
  std::map<FenceId, Transfer> transfers_;
};

}  // namespace banyan
