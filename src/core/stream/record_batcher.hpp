// Collects the requests and replies of one stream into a RecordBatch per peer.
//
// A frame costs as much as ten records in it, and a blocking reader has one request at a time. So
// frames follow the rounds of the readers, which counts reveal:
//
//   requests  leave for all peers once they are two thirds of the most that were open at once
//   replies   leave for a peer once most of its open requests are answered
//
// A single reader therefore waits for nothing. A timeout without progress covers readers that have
// finished and peers that are slow. It grows with the number of requests and the network's round
// trip.
//
// A relay hedges its own requests. So it sends empty batches to a peer that waits for it, which
// would otherwise suspect it and open links to the same slow node.
#pragma once

#include <map>

#include "core/mesh/mesh.hpp"
#include "core/store/fence_id.hpp"
#include "core/store/record_batch_buffer.hpp"
#include "core/stream/slow_peer_detector.hpp"

namespace banyan {

// The channel of a stream with direct links. A link of their own keeps batches out of the network's
// queues of bulk data. Within a machine there are none, and the link would only cost a handshake.
Channel select_batch_channel(const Mesh& mesh, NodeIndex peer);

class RecordBatcher {
 public:
  // get_request_count returns the number of this node's unanswered requests, queued ones included,
  // that can be at the same hop of their routes.
  RecordBatcher(Mesh& mesh, const JobStore& store, const FenceId& id, Channel channel,
                std::function<size_t()> get_request_count);

  // Whether `peer` is on this machine.
  bool is_local(NodeIndex peer) const;
  void queue_request(NodeIndex peer, Rank rank);
  // Sets RecordBatch.miss_cost for the further requests.
  void set_miss_cost(size_t byte_count) { miss_cost_ = byte_count; }
  // Each open request of `peer` ends with one call of the three functions below.
  void open_request(NodeIndex peer);
  void queue_refusal(NodeIndex peer, Rank rank);
  void queue_reply(NodeIndex peer, Rank rank, std::span<const RecordRun> runs);
  // `piece` has all records of its rank.
  void forward_reply(NodeIndex peer, const wire::RecordPiece& piece, ByteSpan bytes);
  void record_received_batch(NodeIndex sender, const wire::RecordBatchT& batch);
  const IndexSet& get_slow_peers() const { return slow_peer_detector_.get_slow_peers(); }

 private:
  struct Batch {
    std::vector<Rank> requested_ranks;
    RecordBatchBuffer replies;
    uint32_t open_request_count = 0;
    uint32_t reply_count = 0;            // since the last flush
    uint32_t unanswered_tick_count = 0;  // of keepalive_timer_
    bool has_new_replies = false;        // since the last flush_due_batches
    bool awaits_queued_requests = false;
    TimePoint progress_time;  // of the last reply, or at which the awaited requests left
  };
  struct TimedRequest {
    Rank rank;
    TimePoint send_time;
  };

  RecordBatchBuffer& add_reply(NodeIndex peer);
  void schedule_flush();
  void flush_due_batches();
  void send_keepalives();
  Duration compute_timeout() const;
  void send_batch(NodeIndex peer, wire::RecordBatchT header, Bytes payload);

  Mesh& mesh_;
  const JobStore& store_;
  FenceId id_;
  Channel channel_;
  std::function<size_t()> get_request_count_;
  std::map<NodeIndex, Batch> batches_;
  size_t miss_cost_ = 0;
  size_t queued_request_count_ = 0;
  TimePoint first_request_time_;   // of the queued ones
  TimePoint last_request_time_;    // the same
  bool has_new_requests_ = false;  // since the last flush_due_batches
  size_t peak_request_count_ = 0;  // since requests last timed out
  std::optional<TimedRequest> timed_request_;
  Duration min_round_trip_;
  SlowPeerDetector slow_peer_detector_;
  Timer flush_timer_;
  Timer timeout_timer_;
  Timer keepalive_timer_;
};

}  // namespace banyan
