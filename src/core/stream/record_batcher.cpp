#include "core/stream/record_batcher.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

constexpr size_t kDueRequestPercent = 66;
constexpr size_t kDueReplyPercent = 75;
// The timeout is a round trip for every so many requests.
constexpr int64_t kRequestsPerRoundTrip = 32;
constexpr Duration kMaxRoundTrip = 1500us;
constexpr Duration kMaxTimeout = 12ms;
// Bounds the wait of a request while others keep arriving.
constexpr int kMaxTimeoutsPerRequest = 3;
// Keepalives follow so many ticks without a reply, which is within RequestMonitor's timeouts. They
// end in case this node cannot reach a source that the peer can.
constexpr Duration kKeepaliveTickInterval = 30ms;
constexpr uint32_t kRemoteKeepaliveTickCount = 2;
constexpr uint32_t kLocalKeepaliveTickCount = 6;
constexpr uint32_t kMaxKeepaliveTickCount = 18;

bool is_on_own_machine(const Mesh& mesh, NodeIndex peer) {
  const NodeTable& table = mesh.get_node_table();
  return table.get_machine_index(peer) == table.get_machine_index(mesh.get_self());
}

}  // namespace

Channel select_batch_channel(const Mesh& mesh, NodeIndex peer) {
  return is_on_own_machine(mesh, peer) ? Channel::kBulk : Channel::kFetch;
}

RecordBatcher::RecordBatcher(Mesh& mesh, const JobStore& store, const FenceId& id, Channel channel,
                             std::function<size_t()> get_request_count)
    : mesh_(mesh),
      store_(store),
      id_(id),
      channel_(channel),
      get_request_count_(std::move(get_request_count)),
      min_round_trip_(kMaxRoundTrip),
      slow_peer_detector_(mesh.get_scheduler()),
      flush_timer_(mesh.get_scheduler()),
      timeout_timer_(mesh.get_scheduler()),
      keepalive_timer_(mesh.get_scheduler()) {}

bool RecordBatcher::is_local(NodeIndex peer) const { return is_on_own_machine(mesh_, peer); }

void RecordBatcher::queue_request(NodeIndex peer, Rank rank) {
  batches_[peer].requested_ranks.push_back(rank);
  if (queued_request_count_++ == 0) first_request_time_ = mesh_.get_scheduler().get_time();
  has_new_requests_ = true;
  peak_request_count_ = std::max(peak_request_count_, get_request_count_());
  schedule_flush();
}

void RecordBatcher::open_request(NodeIndex peer) {
  Batch& batch = batches_[peer];
  ++batch.open_request_count;
  batch.awaits_queued_requests = true;
  schedule_flush();
}

void RecordBatcher::queue_refusal(NodeIndex peer, Rank rank) {
  add_reply(peer).get_header().refused_ranks.push_back(rank);
}

void RecordBatcher::queue_reply(NodeIndex peer, Rank rank, std::span<const RecordRun> runs) {
  add_reply(peer).add_records(store_, rank, runs,
                              [this, peer](wire::RecordBatchT header, Bytes payload) {
                                send_batch(peer, std::move(header), std::move(payload));
                              });
}

void RecordBatcher::forward_reply(NodeIndex peer, const wire::RecordPiece& piece, ByteSpan bytes) {
  add_reply(peer).copy_piece(piece, bytes, [this, peer](wire::RecordBatchT header, Bytes payload) {
    send_batch(peer, std::move(header), std::move(payload));
  });
}

void RecordBatcher::record_received_batch(NodeIndex sender, const wire::RecordBatchT& batch) {
  if (!batch.pieces.empty()) slow_peer_detector_.record_reply(sender);
  if (!timed_request_ ||
      std::ranges::count(batch.pieces, timed_request_->rank, &wire::RecordPiece::rank) == 0) {
    return;
  }
  min_round_trip_ =
      std::min(min_round_trip_, mesh_.get_scheduler().get_time() - timed_request_->send_time);
  timed_request_.reset();
}

RecordBatchBuffer& RecordBatcher::add_reply(NodeIndex peer) {
  Batch& batch = batches_[peer];
  --batch.open_request_count;
  ++batch.reply_count;
  batch.has_new_replies = true;
  schedule_flush();
  return batch.replies;
}

// The zero delay lets the results of the frames that arrive together leave together.
void RecordBatcher::schedule_flush() {
  if (flush_timer_.is_pending()) return;
  flush_timer_.start(Duration::zero(), [this] { flush_due_batches(); });
}

Duration RecordBatcher::compute_timeout() const {
  return std::min(
      min_round_trip_ * static_cast<int64_t>(peak_request_count_) / kRequestsPerRoundTrip,
      kMaxTimeout);
}

// Replies take no requests along. The peer would answer those at once, with its own requests, and
// the two would exchange a small frame per round trip.
void RecordBatcher::flush_due_batches() {
  const TimePoint time = mesh_.get_scheduler().get_time();
  const Duration timeout = compute_timeout();
  TimePoint next_deadline = TimePoint::max();
  const auto has_timed_out = [&](TimePoint start_time) {
    if (start_time + timeout <= time) return true;
    next_deadline = std::min(next_deadline, start_time + timeout);
    return false;
  };
  if (std::exchange(has_new_requests_, false)) {
    last_request_time_ =
        std::min(time, first_request_time_ + (kMaxTimeoutsPerRequest - 1) * timeout);
  }
  bool are_requests_due = queued_request_count_ == 0 ||
                          100 * queued_request_count_ >= kDueRequestPercent * peak_request_count_;
  if (!are_requests_due && has_timed_out(last_request_time_)) {
    are_requests_due = true;
    peak_request_count_ = get_request_count_();
  }
  if (are_requests_due) queued_request_count_ = 0;
  const auto are_replies_due = [&](const Batch& batch) {
    return batch.reply_count > 0 &&
           (100 * size_t{batch.reply_count} >=
                kDueReplyPercent * (batch.reply_count + batch.open_request_count) ||
            (!batch.awaits_queued_requests && has_timed_out(batch.progress_time)));
  };
  for (auto& [peer, batch] : batches_) {
    if (batch.open_request_count > 0 && batch.unanswered_tick_count == 0 &&
        !keepalive_timer_.is_pending()) {
      keepalive_timer_.start(kKeepaliveTickInterval, [this] { send_keepalives(); });
    }
    if (std::exchange(batch.has_new_replies, false)) batch.progress_time = time;
    if (are_requests_due && std::exchange(batch.awaits_queued_requests, false)) {
      batch.progress_time = time;
    }
    if (are_requests_due && !batch.requested_ranks.empty()) {
      batch.replies.get_header().requested_ranks = std::exchange(batch.requested_ranks, {});
    } else if (!are_replies_due(batch)) {
      continue;
    }
    if (std::exchange(batch.reply_count, 0) > 0) batch.unanswered_tick_count = 0;
    batch.replies.flush_frame(std::bind_front(&RecordBatcher::send_batch, this, peer));
  }
  if (next_deadline == TimePoint::max()) {
    timeout_timer_.cancel();
  } else {
    timeout_timer_.start_unless_pending(next_deadline - time, [this] { flush_due_batches(); });
  }
}

void RecordBatcher::send_keepalives() {
  for (auto& [peer, batch] : batches_) {
    if (batch.open_request_count == 0 || batch.unanswered_tick_count == kMaxKeepaliveTickCount) {
      continue;
    }
    keepalive_timer_.start_unless_pending(kKeepaliveTickInterval, [this] { send_keepalives(); });
    const uint32_t tick_count =
        is_local(peer) ? kLocalKeepaliveTickCount : kRemoteKeepaliveTickCount;
    if (++batch.unanswered_tick_count % tick_count == 0) send_batch(peer, {}, {});
  }
}

void RecordBatcher::send_batch(NodeIndex peer, wire::RecordBatchT header, Bytes payload) {
  if (!header.requested_ranks.empty() && !timed_request_ && !is_local(peer)) {
    timed_request_ = {header.requested_ranks.front(), mesh_.get_scheduler().get_time()};
  }
  if (!header.requested_ranks.empty()) {
    slow_peer_detector_.record_request(peer);
    header.miss_cost = miss_cost_;
  }
  header.id = encode_fence_id(id_);
  const Channel channel =
      channel_ == Channel::kFetch ? select_batch_channel(mesh_, peer) : channel_;
  mesh_.send_frame(peer, channel, make_frame(header, std::move(payload)));
}

}  // namespace banyan
