// Collects the requests and replies of one stream into a RecordBatch per peer.
//
// A batch waits for a time that grows with the network's round trip and the number of pending
// fetches, and half as long if it stays on this machine: many readers then share
// each packet, and a single reader or a fast network loses almost nothing. A batch waits longer
// while its peer has not answered the previous one, so a slow machine receives fewer packets.
#pragma once

#include <map>
#include <unordered_map>

#include "core/mesh/mesh.hpp"
#include "core/store/fence_id.hpp"
#include "core/store/record_batch_buffer.hpp"

namespace banyan {

class RecordBatcher {
 public:
  RecordBatcher(Mesh& mesh, const JobStore& store, const FenceId& id, Channel channel,
                std::function<size_t()> get_fetch_count);

  void queue_request(NodeIndex peer, Rank rank);
  void queue_refusal(NodeIndex peer, Rank rank);
  void queue_reply(NodeIndex peer, Rank rank, std::span<const RecordRun> runs);
  void record_received_batch(NodeIndex sender, const wire::RecordBatchT& batch);

 private:
  struct Batch {
    RecordBatchBuffer buffer;
    uint32_t skipped_flush_count = 0;
  };
  struct Queue {
    Timer timer;
    std::map<NodeIndex, Batch> batches;
  };
  struct TimedRequest {
    Rank rank;
    TimePoint send_time;
  };

  Batch& get_batch(NodeIndex peer);
  bool is_local(NodeIndex peer) const;
  Duration compute_delay() const;
  void flush_queue(Queue& queue);
  void send_batch(NodeIndex peer, wire::RecordBatchT header, Bytes payload);

  Mesh& mesh_;
  const JobStore& store_;
  FenceId id_;
  Channel channel_;
  std::function<size_t()> get_fetch_count_;
  Queue local_queue_;
  Queue remote_queue_;
  std::unordered_map<NodeIndex, bool> has_unanswered_request_;  // by remote peer
  std::optional<TimedRequest> timed_request_;
  Duration min_round_trip_;
};

}  // namespace banyan
