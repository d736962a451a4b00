#include "core/transfer/record_fetcher.hpp"

namespace banyan {
namespace {

// A store that receives records is expected to double, up to this, which spares it a page fault
// for every few records.
constexpr size_t kMaxExpectedBytes = size_t{4} << 20;

}  // namespace

RecordFetcher::RecordFetcher(Mesh& mesh, JobStore& store, const FenceId& id, Channel channel,
                             Stream& stream)
    : store_(store),
      stream_(stream),
      batcher_(mesh, store, id, channel, [this] { return fetches_.size(); }),
      deferral_timer_(mesh.get_scheduler()) {}

IndexSet RecordFetcher::get_cached_ranks() const {
  IndexSet ranks;
  for (const auto& [rank, run] : cached_runs_) ranks.insert(rank);
  return ranks;
}

void RecordFetcher::fetch_records(Rank rank, FetchCompletion completion, Duration deferral) {
  const auto [entry, is_new] = fetches_.try_emplace(rank);
  entry->second.completions.push_back(std::move(completion));
  if (!is_new) return;
  if (deferral == Duration::zero()) {
    queue_request(rank);
    return;
  }
  deferred_ranks_.push_back(rank);
  deferral_timer_.start_unless_pending(deferral, [this] { handle_deferral_timeout(); });
}

void RecordFetcher::handle_deferral_timeout() {
  if (const Duration deferral = stream_.compute_deferral(); deferral > Duration::zero()) {
    deferral_timer_.start_unless_pending(deferral, [this] { handle_deferral_timeout(); });
    return;
  }
  for (const Rank rank : std::exchange(deferred_ranks_, {})) queue_request(rank);
}

void RecordFetcher::complete_fetches(IndexRange ranks) {
  for (auto entry = fetches_.lower_bound(ranks.first);
       entry != fetches_.end() && entry->first < ranks.end;
       entry = fetches_.lower_bound(ranks.first)) {
    complete_fetch(entry->first, Status::kOk);
  }
}

void RecordFetcher::complete_fetch(Rank rank, Status status) {
  const auto entry = fetches_.extract(rank);
  if (!entry) return;
  const Fetch& fetch = entry.mapped();
  for (const NodeIndex requester : fetch.requesters.to_vector()) {
    if (const auto runs = find_runs(rank)) {
      batcher_.queue_reply(requester, rank, *runs);
    } else {
      batcher_.queue_refusal(requester, rank);
    }
  }
  for (const FetchCompletion& completion : fetch.completions) completion(status);
}

void RecordFetcher::reroute_fetches() {
  for (const auto& [rank, fetch] : fetches_) queue_request(rank);
}

void RecordFetcher::handle_batch(NodeIndex sender, const wire::RecordBatchT& batch,
                                 ByteSpan payload) {
  batcher_.record_received_batch(sender, batch);
  for (const wire::RecordPiece& piece : batch.pieces) {
    if (piece.size() > payload.size()) return;
    handle_piece(piece, payload.first(piece.size()));
    payload = payload.subspan(piece.size());
  }
  for (const Rank rank : batch.requested_ranks) handle_request(sender, rank);
  for (const Rank rank : batch.refused_ranks) {
    if (!is_fetching(rank)) continue;
    fetches_.at(rank).is_direct = true;
    fetches_.at(rank).source.reset();
    queue_request(rank);
  }
}

std::optional<std::vector<RecordRun>> RecordFetcher::find_runs(Rank rank) const {
  if (has_records(rank)) return std::vector{cached_runs_.at(rank)};
  const std::vector<StoredSlice>* slices = stream_.find_rank_contribution(rank);
  if (slices == nullptr) return std::nullopt;
  return store_.find_rank_records(*slices, rank);
}

void RecordFetcher::handle_request(NodeIndex requester, Rank rank) {
  if (const auto runs = find_runs(rank)) {
    batcher_.queue_reply(requester, rank, *runs);
    return;
  }
  Fetch& fetch = fetches_[rank];
  fetch.requesters.insert(requester);
  if (!fetch.source) queue_request(rank);
}

// After a reroute, two sources may send the same bytes, cut into different pieces.
void RecordFetcher::handle_piece(const wire::RecordPiece& piece, ByteSpan bytes) {
  const auto entry = fetches_.find(piece.rank());
  if (entry == fetches_.end()) return;
  Fetch& fetch = entry->second;
  if (piece.offset() > fetch.received_bytes || (!fetch.run && !allocate_run(fetch, piece))) return;
  const RecordRun run = fetch.run.value_or(RecordRun{});
  const size_t end = piece.offset() + bytes.size();
  if (end < fetch.received_bytes || end > run.size) return;
  store_.write_bytes(run.segment_offset + fetch.received_bytes,
                     bytes.last(end - fetch.received_bytes));
  fetch.received_bytes = end;
  if (end < run.size) return;
  store_.publish_records(run);
  cached_runs_.emplace(piece.rank(), run);
  stream_.on_rank_published(piece.rank());
  complete_fetch(piece.rank(), Status::kOk);
}

bool RecordFetcher::allocate_run(Fetch& fetch, const wire::RecordPiece& piece) {
  const bool can_cache = stream_.can_cache_bytes(
      JobStore::get_charged_bytes(piece.total_size(), piece.record_count()));
  const bool is_needed = !fetch.completions.empty();
  if (is_needed && !can_cache) {
    fetch.needs_contribution = true;
    queue_request(piece.rank());
    if (fetch.needs_contribution) return false;
  }
  if (is_needed || can_cache) {
    store_.expect_bytes(std::min(store_.get_reserved_bytes(), kMaxExpectedBytes));
    fetch.run = store_.allocate_records(piece.total_size(), piece.record_count());
  }
  if (fetch.run) return true;
  complete_fetch(piece.rank(), Status::kLimitExceeded);
  return false;
}

void RecordFetcher::queue_request(Rank rank) {
  const auto entry = fetches_.find(rank);
  if (entry == fetches_.end()) return;
  Fetch& fetch = entry->second;
  const auto source = stream_.select_source(rank, fetch.is_direct || fetch.needs_contribution);
  if (!source || (fetch.needs_contribution && stream_.pull_rank_contribution(rank, *source))) {
    fetch.source.reset();
    return;
  }
  const bool is_reply_arriving = std::exchange(fetch.needs_contribution, false) && fetch.source;
  if (is_reply_arriving || std::exchange(fetch.source, source) == source) return;
  batcher_.queue_request(*source, rank);
}

}  // namespace banyan
