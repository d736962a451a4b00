// One node's part in the transfer of one fence. A contribution is the sequence of slices that one
// node, its owner, adds; the transfer is complete on a node that holds every contribution.
//
// Small contributions are pushed (push_queue.hpp). The others are pulled along the links of
// transfer_graph.hpp:
//
//   holder -> neighbour  TransferUpdate.offers    the prefixes of contributions that it has gained
//   neighbour -> holder  TransferUpdate.requests  the slices that its PullPlanner selects
//   holder -> neighbour  TransferChunk            those slices, straight from the segment
//
// Offers accompany other frames, and otherwise wait for a batch or a short timeout, because each
// frame costs its receiver a wakeup. Pulls start with BackgroundState::kRunning, which the fence
// sets when all nodes have entered, or in a tree of several machines after a timeout if the
// estimated table fits the store's headroom.
//
// A participant's death fails an undecided fence, so the transfer does not react to it by itself.
// A stream that outlives its fence calls exclude_dead_nodes.
#pragma once

#include <functional>
#include <set>

#include "core/mesh/mesh.hpp"
#include "core/store/fence_id.hpp"
#include "core/store/job_store.hpp"
#include "core/transfer/pull_planner.hpp"
#include "core/transfer/push_queue.hpp"
#include "core/transfer/transfer_graph.hpp"

namespace banyan {

enum class TransferState : uint8_t { kIncomplete, kComplete, kLimitExceeded };

// Pushes and pull_contribution work in every state, and requests are always served.
enum class BackgroundState : uint8_t {
  kRunning,
  kPaused,   // this node pulls nothing else
  kStopped,  // nor does it offer anything else, so it needs no link of the graph
};

class Transfer {
 public:
  // What a frame has changed.
  struct Events {
    std::vector<NodeIndex> completed_owners;
    std::vector<NodeIndex> missing_owners;  // a peer needs them urgently
  };

  Transfer(Mesh& mesh, JobStore& store, const FenceId& id, IndexSet nodes);

  void contribute_slices(std::span<const StoredSlice> slices);
  void pull_contribution(NodeIndex owner, NodeIndex holder);
  // Reserves store space for the missing blocks of `ranges`. Returns false at the limit.
  bool reserve_blocks(std::vector<wire::BlockRange> ranges) {
    return reservation_.is_held() || store_.reserve_blocks(reservation_, std::move(ranges));
  }
  void release_reservation() { reservation_.release_bytes(); }
  void set_background_state(BackgroundState state);
  // Rebuilds the graph without the view's dead nodes, and offers everything again. That opens new
  // links and cannot be cancelled, so it is only for fences that have succeeded.
  void exclude_dead_nodes();
  Events handle_chunk(NodeIndex sender, const wire::TransferChunkT& chunk, ByteSpan data);
  Events handle_update(NodeIndex sender, const wire::TransferUpdateT& update);

  TransferState get_state() const;
  uint32_t get_missing_count() const { return incomplete_count_; }
  // What the other nodes' blocks of which a slice has arrived count against the store's limit.
  size_t get_started_block_bytes() const { return started_block_bytes_; }
  bool holds_contribution(NodeIndex owner) const { return find_contribution(owner) != nullptr; }
  const std::vector<StoredSlice>* find_contribution(NodeIndex owner) const;
  void publish_contribution(NodeIndex owner);
  void publish_contributions();
  // The fence has failed.
  void discard_contributions();

 private:
  struct UrgentReceiver {
    NodeIndex node;
    bool accepts_slices;  // that it has not requested

    auto operator<=>(const UrgentReceiver&) const = default;
  };
  struct Peer {
    bool has_urgent_offer = false;
    uint64_t offered_bytes = 0;  // held_bytes_ at the last offer
    // All three are unsent.
    std::vector<NodeIndex> offered_owners;
    std::vector<NodeIndex> urgent_owners;
    std::vector<wire::SliceRequest> requested_slices;
  };

  // Extends a contribution to `prefix`, which is empty or ends with `stored`. Returns false if
  // this node holds that prefix already.
  bool extend_contribution(const wire::ContributionPrefix& prefix, const StoredSlice* stored,
                           Events& events);
  // Sends or offers the held slices from first_index on.
  void serve_urgent_receiver(const UrgentReceiver& receiver, NodeIndex owner, uint32_t first_index);
  // Forwards the slices of `prefix` from first_index.
  void push_slices(const wire::ContributionPrefix& prefix, uint32_t first_index, NodeIndex sender);
  void offer_to_receivers(NodeIndex owner);
  void queue_offer(NodeIndex receiver, NodeIndex owner, bool is_urgent);

  void start_deferral_timer();
  // Whether table_bytes may arrive before the check of the limit.
  bool can_store_early(uint64_t table_bytes) const;
  bool can_pull_early() const;
  void schedule_sending();
  bool has_offer_batch(const Peer& peer) const;
  void send_frames(bool are_offers_due);
  void update_offer_timers(bool has_unsent_offers);

  Mesh& mesh_;
  JobStore& store_;
  JobStore::Reservation reservation_;
  IndexSet nodes_;
  uint32_t incomplete_count_;
  uint64_t held_bytes_ = 0;
  size_t started_block_bytes_ = 0;
  bool is_limit_exceeded_ = false;
  bool is_background_stopped_ = false;
  IndexSet unoffered_owners_;  // because of is_background_stopped_
  bool has_lost_nodes_ = false;
  std::optional<TransferGraph> graph_;  // computed on first use
  NodeMap<Contribution> contributions_;
  TransferSender sender_;
  PushQueue push_queue_;
  // By owner, of incomplete contributions.
  std::map<NodeIndex, std::set<UrgentReceiver>> urgent_receivers_;
  std::map<NodeIndex, Peer> peers_;
  PullPlanner planner_;
  bool is_deferred_ = true;  // the state has never been kRunning
  bool has_deferral_expired_ = false;
  std::optional<uint64_t> estimated_table_bytes_;  // from the largest offer
  Timer deferral_timer_;
  Timer send_timer_;
  Timer offer_timer_;
  Timer idle_timer_;
  Timer stall_timer_;
};

}  // namespace banyan
