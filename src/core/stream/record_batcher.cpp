#include "core/stream/record_batcher.hpp"

namespace banyan {
namespace {

using namespace std::chrono_literals;

// The delay reaches one round trip at kBurstFetchCount pending fetches, and grows by another one
// per kFetchesPerRoundTrip.
constexpr int64_t kBurstFetchCount = 16;
constexpr int64_t kFetchesPerRoundTrip = 144;
constexpr uint32_t kMaxSkippedFlushCount = 6;
constexpr Duration kMaxRoundTrip = 1500us;
constexpr Duration kMaxDelay = 8ms;

}  // namespace

RecordBatcher::RecordBatcher(Mesh& mesh, const JobStore& store, const FenceId& id, Channel channel,
                             std::function<size_t()> get_fetch_count)
    : mesh_(mesh),
      store_(store),
      id_(id),
      channel_(channel),
      get_fetch_count_(std::move(get_fetch_count)),
      local_queue_{Timer(mesh.get_scheduler())},
      remote_queue_{Timer(mesh.get_scheduler())},
      min_round_trip_(kMaxRoundTrip) {}

void RecordBatcher::queue_request(NodeIndex peer, Rank rank) {
  get_batch(peer).buffer.get_header().requested_ranks.push_back(rank);
}

void RecordBatcher::queue_refusal(NodeIndex peer, Rank rank) {
  get_batch(peer).buffer.get_header().refused_ranks.push_back(rank);
}

void RecordBatcher::queue_reply(NodeIndex peer, Rank rank, std::span<const RecordRun> runs) {
  get_batch(peer).buffer.add_records(store_, rank, runs,
                                     std::bind_front(&RecordBatcher::send_batch, this, peer));
}

void RecordBatcher::record_received_batch(NodeIndex sender, const wire::RecordBatchT& batch) {
  has_unanswered_request_[sender] = false;
  if (!timed_request_ ||
      std::ranges::count(batch.pieces, timed_request_->rank, &wire::RecordPiece::rank) == 0) {
    return;
  }
  min_round_trip_ =
      std::min(min_round_trip_, mesh_.get_scheduler().get_time() - timed_request_->send_time);
  timed_request_.reset();
}

RecordBatcher::Batch& RecordBatcher::get_batch(NodeIndex peer) {
  Queue& queue = is_local(peer) ? local_queue_ : remote_queue_;
  if (!queue.timer.is_pending()) {
    queue.timer.start(compute_delay() / (is_local(peer) ? 2 : 1),
                      [this, &queue] { flush_queue(queue); });
  }
  return queue.batches[peer];
}

bool RecordBatcher::is_local(NodeIndex peer) const {
  const NodeTable& table = mesh_.get_node_table();
  return table.get_machine_index(peer) == table.get_machine_index(mesh_.get_self());
}

Duration RecordBatcher::compute_delay() const {
  const int64_t other_fetch_count = static_cast<int64_t>(get_fetch_count_()) - 1;
  const Duration delay =
      min_round_trip_ * std::min(other_fetch_count, kBurstFetchCount) / kBurstFetchCount +
      min_round_trip_ * other_fetch_count / kFetchesPerRoundTrip;
  return std::clamp(delay, Duration::zero(), kMaxDelay);
}

void RecordBatcher::flush_queue(Queue& queue) {
  for (auto& [peer, batch] : std::exchange(queue.batches, {})) {
    if (batch.buffer.empty()) continue;
    if (has_unanswered_request_[peer] && 2 * get_fetch_count_() > kBurstFetchCount &&
        batch.skipped_flush_count++ < kMaxSkippedFlushCount) {
      get_batch(peer) = std::move(batch);
    } else {
      batch.buffer.flush_frame(std::bind_front(&RecordBatcher::send_batch, this, peer));
    }
  }
}

void RecordBatcher::send_batch(NodeIndex peer, wire::RecordBatchT header, Bytes payload) {
  const bool has_remote_request = !header.requested_ranks.empty() && !is_local(peer);
  has_unanswered_request_[peer] = has_remote_request;
  if (has_remote_request && !timed_request_) {
    timed_request_ = {header.requested_ranks.front(), mesh_.get_scheduler().get_time()};
  }
  header.id = encode_fence_id(id_);
  mesh_.send_frame(peer, channel_, make_frame(header, std::move(payload)));
}

}  // namespace banyan
