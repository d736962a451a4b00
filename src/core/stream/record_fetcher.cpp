#include "core/stream/record_fetcher.hpp"

#include "core/stream/stream_plan.hpp"

namespace banyan {
namespace {

// The fetched records are expected to grow by a third, and at most by this, which spares the store
// a page fault for every few of them.
constexpr size_t kMaxExpectedBytes = size_t{4} << 20;

// Requests of Priority::kLimited take this fraction of the cost of the bulk's window.
constexpr size_t kWindowsPerLimitedWindow = 8;

// A rank counts as popular if it is requested again within about this many others. It is prime, so
// that the ranks of a stride do not collide.
constexpr size_t kForwardedRankCount = 4093;

constexpr size_t kMaxSpareFetchCount = 1024;

}  // namespace

RecordFetcher::RecordFetcher(Mesh& mesh, JobStore& store, const FenceId& id, Channel channel,
                             size_t mean_rank_bytes, size_t table_bytes, uint32_t hop_count,
                             Stream& stream)
    : store_(store),
      stream_(stream),
      table_bytes_(table_bytes),
      hop_count_(hop_count),
      limited_window_{kStreamWindowBytes / kWindowsPerLimitedWindow /
                      (mean_rank_bytes + kFetchOverheadBytes)},
      prefetch_window_{1 + kStreamWindowBytes / (mean_rank_bytes + sizeof(Fetch))},
      bypass_buffer_(mesh.get_scheduler()),
      batcher_(mesh, store, id, channel,
               // Each hop of a route adds a round of requests to those that are open here.
               [this, hop_count] { return monitor_.get_request_count() / hop_count; }),
      monitor_(mesh.get_scheduler(), [this] { reroute_fetches(); }) {}

IndexSet RecordFetcher::get_cached_ranks() const {
  std::vector<IndexRange> ranges;
  for (const Rank rank : cached_runs_.list_ranks()) ranges.push_back({rank, rank + 1});
  return IndexSet::from_ranges(std::move(ranges));
}

std::vector<RecordFetcher::AwaitedRank> RecordFetcher::list_awaited_ranks() const {
  std::vector<AwaitedRank> ranks;
  for (const auto& [rank, fetch] : fetches_) {
    if (!fetch.completions.empty()) ranks.push_back({rank, fetch.received_bytes});
  }
  return ranks;
}

RecordFetcher::Fetch& RecordFetcher::find_or_add_fetch(Rank rank) {
  if (const auto entry = fetches_.find(rank); entry != fetches_.end()) return entry->second;
  if (spare_fetches_.empty()) return fetches_[rank];
  FetchMap::node_type entry = std::move(spare_fetches_.back());
  spare_fetches_.pop_back();
  entry.key() = rank;
  return fetches_.insert(std::move(entry)).position->second;
}

void RecordFetcher::fetch_records(Rank rank, FetchCompletion completion, Priority priority) {
  ++reader_count_;
  Fetch& fetch = find_or_add_fetch(rank);
  fetch.completions.push_back(std::move(completion));
  if (fetch.request || priority == Priority::kNone) return;
  if (priority == Priority::kImmediate) {
    queue_request(rank, fetch);
  } else {
    limited_window_.queued_ranks.push_back(rank);
    fill_window(limited_window_);
  }
}

void RecordFetcher::prefetch_records(Rank rank) {
  prefetch_window_.queued_ranks.push_back(rank);
  fill_window(prefetch_window_);
}

void RecordFetcher::fill_window(Window& window) {
  for (; window.free_count > 0 && !window.queued_ranks.empty(); window.queued_ranks.pop_front()) {
    const Rank rank = window.queued_ranks.front();
    if (has_records(rank) || stream_.find_rank_contribution(rank) != nullptr) continue;
    Fetch& fetch = find_or_add_fetch(rank);
    if (fetch.request || fetch.window != nullptr) continue;
    fetch.window = &window;
    --window.free_count;
    queue_request(rank, fetch);
  }
}

void RecordFetcher::complete_fetches(IndexRange ranks) {
  for (Rank rank = ranks.first; rank < ranks.end && !fetches_.empty(); ++rank) {
    complete_fetch(rank);
  }
}

void RecordFetcher::complete_fetch(Rank rank, bool is_store_full, const RecordCopies& copies) {
  FetchMap::node_type entry = fetches_.extract(rank);
  if (!entry) return;
  Fetch& fetch = entry.mapped();
  for (const NodeIndex requester : fetch.requesters) {
    if (!reply_from_store(requester, rank)) batcher_.queue_refusal(requester, rank);
  }
  if (fetch.request) monitor_.complete_request(*fetch.request);
  reader_count_ -= fetch.completions.size();
  if (fetch.is_bypassing) {
    for (const Rank next_rank : bypass_buffer_.close_copy(rank)) {
      cancel_request(fetches_.at(next_rank));  // the start of its reply may have been dropped
      queue_request(next_rank, fetches_.at(next_rank));
    }
  }
  if (fetch.window != nullptr) {
    ++fetch.window->free_count;
    // A prefetch that found the store too full would be followed by the whole queue.
    if (is_store_full) fetch.window->queued_ranks.clear();
    fill_window(*fetch.window);
  }
  for (const FetchCompletion& completion : fetch.completions) completion(copies);
  if (spare_fetches_.size() == kMaxSpareFetchCount) return;
  fetch.completions.clear();
  fetch.requesters.clear();
  fetch = {.completions = std::move(fetch.completions), .requesters = std::move(fetch.requesters)};
  spare_fetches_.push_back(std::move(entry));
}

void RecordFetcher::request_awaited_records() {
  for (auto& [rank, fetch] : fetches_) {
    if (!fetch.request) queue_request(rank, fetch);
  }
}

void RecordFetcher::reroute_fetches() {
  for (auto& [rank, fetch] : fetches_) {
    if (fetch.request || fetch.lacks_source) queue_request(rank, fetch);
  }
}

void RecordFetcher::handle_batch(NodeIndex sender, const wire::RecordBatchT& batch,
                                 ByteSpan payload) {
  batcher_.record_received_batch(sender, batch);
  if (!batch.pieces.empty() || !batch.refused_ranks.empty() || batch.requested_ranks.empty()) {
    monitor_.record_answer(sender);
  }
  for (const wire::RecordPiece& piece : batch.pieces) {
    if (piece.size() > payload.size()) return;
    handle_piece(piece, payload.first(piece.size()));
    payload = payload.subspan(piece.size());
  }
  for (const Rank rank : batch.requested_ranks) handle_request(sender, rank);
  for (const Rank rank : batch.refused_ranks) {
    if (!fetches_.contains(rank)) continue;
    Fetch& fetch = fetches_.at(rank);
    fetch.is_direct = true;
    cancel_request(fetch);
    queue_request(rank, fetch);
  }
}

bool RecordFetcher::reply_from_store(NodeIndex requester, Rank rank) {
  const std::vector<StoredSlice>* slices = stream_.find_rank_contribution(rank);
  if (const RecordRun* run = (slices != nullptr ? served_runs_ : cached_runs_).find_value(rank)) {
    batcher_.queue_reply(requester, rank, {run, 1});
    return true;
  }
  if (slices == nullptr) return false;
  const std::vector<RecordRun> runs = store_.find_rank_records(*slices, rank);
  if (runs.size() == 1) served_runs_.insert_value(rank, runs.front());
  batcher_.queue_reply(requester, rank, runs);
  return true;
}

void RecordFetcher::handle_request(NodeIndex requester, Rank rank) {
  batcher_.open_request(requester);
  if (reply_from_store(requester, rank)) return;
  Fetch& fetch = find_or_add_fetch(rank);
  fetch.requesters.push_back(requester);
  if (!fetch.request) queue_request(rank, fetch);
}

// After a reroute, two sources may send the same bytes, cut into different pieces.
void RecordFetcher::handle_piece(const wire::RecordPiece& piece, ByteSpan bytes) {
  const auto entry = fetches_.find(piece.rank());
  if (entry == fetches_.end()) return;
  Fetch& fetch = entry->second;
  const bool is_needed = !fetch.completions.empty() || fetch.window != nullptr;
  if (!is_needed && piece.offset() == 0 && piece.size() == piece.total_size() &&
      !should_cache(fetch, piece)) {
    for (const NodeIndex requester : fetch.requesters) {
      batcher_.forward_reply(requester, piece, bytes);
    }
    fetch.requesters.clear();
    complete_fetch(piece.rank());
    return;
  }
  if (piece.offset() > fetch.received_bytes ||
      (!fetch.run && !fetch.is_bypassing && !allocate_space(fetch, piece))) {
    return;
  }
  if (fetch.is_bypassing) {
    copy_piece(fetch, piece, bytes);
    return;
  }
  const RecordRun run = fetch.run.value_or(RecordRun{});
  const size_t end = piece.offset() + bytes.size();
  if (end < fetch.received_bytes || end > run.size) return;
  store_.write_bytes(run.segment_offset + fetch.received_bytes,
                     bytes.last(end - fetch.received_bytes));
  fetch.received_bytes = end;
  if (end < run.size) return;
  store_.publish_rank_records(piece.rank(), run);
  cached_runs_.insert_value(piece.rank(), run);
  stream_.on_rank_published(piece.rank());
  complete_fetch(piece.rank());
}

void RecordFetcher::copy_piece(Fetch& fetch, const wire::RecordPiece& piece, ByteSpan bytes) {
  if (piece.total_size() > table_bytes_) return;
  const std::optional<std::span<uint8_t>> copy =
      bypass_buffer_.open_copy(piece.rank(), piece.total_size());
  if (!copy) {
    cancel_request(fetch);  // until complete_fetch has freed space
    return;
  }
  const size_t end = piece.offset() + bytes.size();
  if (end < fetch.received_bytes || end > copy->size()) return;
  std::copy_n(bytes.data(), bytes.size(), copy->data() + piece.offset());
  fetch.received_bytes = end;
  if (end < copy->size()) return;
  complete_fetch(piece.rank(), /*is_store_full=*/true, bypass_buffer_.complete_copy(piece.rank()));
}

// The first touch of memory costs as much as another fetch, and most ranks are requested once.
bool RecordFetcher::should_cache(const Fetch& fetch, const wire::RecordPiece& piece) {
  if (forwarded_ranks_.empty()) forwarded_ranks_.assign(kForwardedRankCount, UINT32_MAX);
  Rank& slot = forwarded_ranks_[piece.rank() % kForwardedRankCount];
  const bool is_popular =
      std::exchange(slot, piece.rank()) == piece.rank() || fetch.requesters.size() > 1;
  return is_popular && stream_.can_cache_bytes(
                           JobStore::get_charged_bytes(piece.total_size(), piece.record_count()));
}

bool RecordFetcher::allocate_space(Fetch& fetch, const wire::RecordPiece& piece) {
  const bool can_cache = stream_.can_cache_bytes(
      JobStore::get_charged_bytes(piece.total_size(), piece.record_count()));
  const bool is_needed = !fetch.completions.empty();
  if (is_needed && !can_cache && stream_.pull_rank_contribution(piece.rank())) {
    cancel_request(fetch);
    return false;
  }
  if (is_needed || can_cache) {
    fetched_bytes_ += piece.total_size();
    store_.expect_bytes(std::min(fetched_bytes_ / 3, kMaxExpectedBytes));
    fetch.run = stream_.allocate_records(piece.total_size(), piece.record_count());
  }
  fetch.is_bypassing = is_needed && !fetch.run;
  if (fetch.run || fetch.is_bypassing) return true;
  complete_fetch(piece.rank(), /*is_store_full=*/true);
  return false;
}

void RecordFetcher::cancel_request(Fetch& fetch) {
  if (fetch.request) monitor_.cancel_request(*fetch.request);
  fetch.request.reset();
}

// The latencies of relays include further hops, so only those of one-hop routes are comparable.
std::optional<NodeIndex> RecordFetcher::select_source(Rank rank, bool is_direct) {
  const IndexSet& suspects = monitor_.get_suspects();
  const IndexSet& slow_peers = batcher_.get_slow_peers();
  const std::optional<NodeIndex> source = stream_.select_source(rank, is_direct, suspects);
  if (!source || hop_count_ > 1 || !slow_peers.contains(*source)) return source;
  return stream_.select_other_holder(rank, suspects | slow_peers).value_or(*source);
}

void RecordFetcher::queue_request(Rank rank, Fetch& fetch) {
  const auto source = select_source(rank, fetch.is_direct);
  if (fetch.request && fetch.request->peer == source) return;
  cancel_request(fetch);
  fetch.lacks_source = !source;
  if (!source) return;
  fetch.request =
      monitor_.start_request(*source, *source != kBackupNode && batcher_.is_local(*source));
  if (source == kBackupNode) {
    stream_.request_backup_records(rank);
  } else {
    batcher_.queue_request(*source, rank);
  }
}

}  // namespace banyan
