#pragma once

#include "core/mesh/mesh.hpp"
#include "core/store/fence_id.hpp"
#include "core/transfer/contribution.hpp"

namespace banyan {

// Encodes and sends the frames of one transfer.
class TransferSender {
 public:
  // `nodes` and `contributions` must outlive the sender.
  TransferSender(Mesh& mesh, JobStore& store, const FenceId& id, const IndexSet& nodes,
                 const NodeMap<Contribution>& contributions)
      : mesh_(mesh),
        store_(store),
        id_(id),
        nodes_(nodes),
        channel_(store.get_channel_selector().select_channel(nodes, mesh.get_view().dead_nodes)),
        contributions_(contributions) {}

  void send_update(NodeIndex receiver, wire::TransferUpdateT& update);
  // Skips the slices that this node does not hold.
  void send_chunks(NodeIndex receiver, std::span<const wire::SliceRequest> ranges, bool is_pushed);

 private:
  // Compresses `payload` if it leaves the machine.
  void send_chunk(NodeIndex receiver, wire::TransferChunkT& chunk, Bytes payload);
  template <typename Message>
  void send_message(NodeIndex receiver, Message& message, Bytes payload);

  Mesh& mesh_;
  const JobStore& store_;
  FenceId id_;
  const IndexSet& nodes_;
  Channel channel_;
  const NodeMap<Contribution>& contributions_;
  IndexSet contacted_nodes_;  // have been sent nodes_
};

}  // namespace banyan
