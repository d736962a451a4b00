// One node's part in the transfer of one fence. A contribution is the sequence of slices that one
// node, its owner, adds; the transfer is complete on a node that holds every contribution.
//
// Small contributions are pushed along the tree of transfer_tree.hpp, which takes the fewest links
// and no round trip. A link carries them in batches, the last as soon as the sender holds all of
// its side of the tree. The others are pulled along the links of transfer_graph.hpp:
//
//   holder -> neighbour  TransferUpdate.offers    the prefixes of contributions that it has gained
//   neighbour -> holder  TransferUpdate.requests  the slices that its PullPlanner selects
//   holder -> neighbour  TransferChunk            those slices, straight from the segment
//
// Offers accompany other frames, and otherwise wait for a batch or a short timeout, because each
// frame costs its receiver a wakeup. Pulls start with BackgroundState::kRunning, which the fence
// sets when all nodes have entered, or after a timeout. When a participant dies, the graph is
// rebuilt without it and everything is offered again.
#pragma once

#include <functional>
#include <set>

#include "core/mesh/mesh.hpp"
#include "core/store/fence_id.hpp"
#include "core/store/job_store.hpp"
#include "core/store/pull_planner.hpp"
#include "core/store/transfer_graph.hpp"

namespace banyan {

enum class TransferState : uint8_t { kIncomplete, kComplete, kLimitExceeded };

// Pushes and pull_contribution work in every state, and requests are always served.
enum class BackgroundState : uint8_t {
  kRunning,
  kPaused,   // this node pulls nothing else
  kStopped,  // nor does it offer anything else, so it needs no link of the graph
};

// Whether a contribution of byte_count bytes to a transfer among node_count nodes is pushed.
bool is_pushed_contribution(size_t byte_count, uint32_t node_count);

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
  void set_background_state(BackgroundState state);
  void handle_deaths(const IndexSet& newly_dead_nodes);
  Events handle_chunk(NodeIndex sender, const wire::TransferChunkT& chunk, ByteSpan data);
  Events handle_update(NodeIndex sender, const wire::TransferUpdateT& update);

  TransferState get_state() const;
  bool holds_contribution(NodeIndex owner) const { return find_contribution(owner) != nullptr; }
  const std::vector<StoredSlice>* find_contribution(NodeIndex owner) const;
  void publish_contribution(NodeIndex owner);
  void publish_contributions();

 private:
  struct Contribution {
    std::vector<StoredSlice> slices;    // the prefix that this node holds
    uint32_t slice_count = UINT32_MAX;  // until it is known
    uint32_t mean_slice_size = 0;

    bool is_complete() const { return slices.size() == slice_count; }
    bool can_be_offered() const { return !slices.empty() || is_complete(); }
  };
  struct UrgentReceiver {
    NodeIndex node;
    bool accepts_slices;  // that it has not requested

    auto operator<=>(const UrgentReceiver&) const = default;
  };
  struct Peer {
    bool knows_nodes = false;
    bool has_urgent_offer = false;
    uint64_t offered_bytes = 0;  // held_bytes_ at the last offer
    // All three are unsent.
    std::vector<NodeIndex> offered_owners;
    std::vector<NodeIndex> urgent_owners;
    std::vector<wire::SliceRequest> requested_slices;
  };
  struct TreeLink {
    NodeIndex node = 0;
    // Contributions from this side of the tree that have not been queued.
    uint32_t awaited_count = 0;
    size_t queued_bytes = 0;
    std::vector<wire::SliceRequest> queued_slices;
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
  void schedule_sending();
  bool has_offer_batch(const Peer& peer) const;
  void send_frames(bool are_offers_due);
  void update_offer_timers(bool has_unsent_offers);
  void send_pushes(bool are_all_due);
  void send_chunks(NodeIndex receiver, std::span<const wire::SliceRequest> ranges, bool is_pushed);
  // Compresses `payload` if it leaves the machine.
  void send_chunk(NodeIndex receiver, wire::TransferChunkT& chunk, Bytes payload);
  template <typename Message>
  void send_message(NodeIndex receiver, Message& message, Bytes payload = {});
  wire::ContributionPrefix get_prefix(NodeIndex owner, size_t held_count) const;

  Mesh& mesh_;
  JobStore& store_;
  FenceId id_;
  IndexSet nodes_;
  uint32_t incomplete_count_;
  uint64_t held_bytes_ = 0;
  bool is_limit_exceeded_ = false;
  bool is_background_stopped_ = false;
  IndexSet unoffered_owners_;  // because of is_background_stopped_
  bool has_lost_nodes_;
  std::vector<TreeLink> tree_links_;  // both computed on first use
  std::optional<TransferGraph> graph_;
  NodeMap<Contribution> contributions_;
  // By owner, of incomplete contributions.
  std::map<NodeIndex, std::set<UrgentReceiver>> urgent_receivers_;
  std::map<NodeIndex, Peer> peers_;
  PullPlanner planner_;
  bool is_deferred_ = true;                        // background pulls have not started
  std::optional<uint64_t> estimated_table_bytes_;  // from the first offer
  Timer deferral_timer_;
  Timer send_timer_;
  Timer offer_timer_;
  Timer idle_timer_;
  Timer push_timer_;
  Timer stall_timer_;
};

}  // namespace banyan
