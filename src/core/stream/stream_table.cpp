#include "core/stream/stream_table.hpp"

namespace banyan {

StreamTable::StreamTable(ControlTree& tree, BlockExchange& exchange, BackupClient& backup)
    : tree_(tree), exchange_(exchange), backup_(backup) {
  tree.mesh.get_dispatcher().add_handler<wire::RecordBatchT>(
      [this](const Sender& sender, const wire::RecordBatchT& batch, const Frame& frame) {
        FenceStream* stream = find_stream(decode_fence_id(batch.id));
        if (stream != nullptr) stream->handle_batch(sender.node, batch, frame.payload.get_span());
      });
  tree.announcer.get_dispatcher().add_handler<wire::DemandProbeT>(
      [this](const wire::DemandProbeT& probe) {
        if (FenceStream* stream = find_stream(decode_fence_id(probe.id))) stream->handle_probe();
      });
  tree.announcer.get_dispatcher().add_handler<wire::DemandEstimateT>(
      [this](const wire::DemandEstimateT& estimate) {
        FenceStream* stream = find_stream(decode_fence_id(estimate.id));
        if (stream != nullptr) stream->handle_estimate(estimate);
      });
  tree.mesh.add_view_observer([this](const IndexSet&) {
    for (auto& [id, stream] : streams_) stream.handle_deaths();
  });
}

void StreamTable::open_channels(const Job& job, const IndexSet& nodes) {
  if (exchange_.select_channel(job.id, nodes) != Channel::kBulk) return;
  // Only one end connects, as in BlockExchange::open_channels.
  const IndexSet lower_nodes({0, tree_.mesh.get_self()});
  const StreamLayout& layout = *find_or_create_layout(job, nodes);
  for (const NodeIndex node : (layout.copy_peers & lower_nodes).to_vector()) {
    tree_.mesh.open_channel(node, Channel::kBulk);
  }
  for (const NodeIndex node : (layout.routes.get_neighbours() & lower_nodes).to_vector()) {
    tree_.mesh.open_channel(node, select_batch_channel(tree_.mesh, node));
  }
}

void StreamTable::open_backup_link(const Job& job) {
  const StreamLayout& layout = *find_or_create_layout(job, job.map.get_all_nodes());
  if (layout.group.empty()) return;
  backup_.open_link(job.id, (layout.gateways & IndexSet({0, tree_.mesh.get_self()})).size());
}

const std::shared_ptr<const StreamLayout>& StreamTable::find_or_create_layout(
    const Job& job, const IndexSet& nodes) {
  const uint32_t ranks_per_node = job.map.get_rank_count() / job.map.get_all_nodes().size();
  const uint64_t backup_incarnation = job.spec.backup ? job.spec.backup->incarnation : 0;
  if (std::exchange(last_backup_incarnation_, backup_incarnation) != backup_incarnation ||
      !last_layout_ || last_layout_->nodes != nodes ||
      last_layout_->ranks_per_node != ranks_per_node) {
    last_layout_ = std::make_shared<StreamLayout>(
        tree_.mesh.get_node_table(), nodes, ranks_per_node, tree_.mesh.get_self(),
        job.spec.backup ? *job.spec.backup->endpoint : Endpoint());
  }
  return last_layout_;
}

void StreamTable::pull_copies(const Job& job, const FenceId& id, const IndexSet& nodes,
                              const IndexSet& owners) {
  for (const auto& [owner, source] : find_or_create_layout(job, nodes)->copies) {
    if (owners.contains(owner)) exchange_.pull_contribution(id, nodes, owner, source);
  }
}

bool StreamTable::can_add_stream(JobId job_id, const IndexSet& nodes) {
  return nodes.size() > kHolderCount &&
         std::cmp_less(std::ranges::distance(get_job_streams(job_id)), kMaxStreamCount);
}

void StreamTable::add_stream(const Job& job, JobStore& store, const StreamPlan& plan) {
  const auto clear_stale_bits = [this, &store, job_id = job.id](IndexSet ranks) {
    for (const auto& [id, stream] : get_job_streams(job_id)) {
      ranks = ranks - stream.select_missing_ranks(ranks);
    }
    for (const IndexRange range : ranks.get_ranges()) store.set_stale(range, false);
  };
  const auto clear_stale_bit = [this, &store, job_id = job.id](Rank rank) {
    if (count_lacking_streams(job_id, rank) == 0) store.set_stale({rank, rank + 1}, false);
  };
  streams_.try_emplace(plan.id,
                       FenceStream::Services{tree_, exchange_, backup_, store, job,
                                             clear_stale_bits, clear_stale_bit},
                       plan, find_or_create_layout(job, plan.nodes));
}

bool StreamTable::are_deaths_fatal(const Job& job) const {
  const auto entry = are_deaths_fatal_.find(job.id);
  return job.spec.failure_policy == wire::FailurePolicy::Abort ||
         (entry != are_deaths_fatal_.end() && entry->second);
}

void StreamTable::require_tables(const Job& job) {
  if (!std::exchange(are_deaths_fatal_[job.id], false) || are_deaths_fatal(job)) return;
  pull_tables(job.id);
}

FenceStream* StreamTable::find_stream(const FenceId& id) {
  const auto entry = streams_.find(id);
  return entry == streams_.end() ? nullptr : &entry->second;
}

void StreamTable::erase_job_streams(JobId job_id) {
  const auto streams = get_job_streams(job_id);
  streams_.erase(streams.begin(), streams.end());
  are_deaths_fatal_.erase(job_id);
  deferred_completions_.erase(job_id);
}

void StreamTable::handle_backup_state(JobId job_id) {
  for (auto& [id, stream] : get_job_streams(job_id)) stream.handle_backup_state();
}

bool StreamTable::pull_tables(JobId job_id) {
  bool is_done = true;
  for (auto& [id, stream] : get_job_streams(job_id)) is_done = stream.pull_table() && is_done;
  return is_done;
}

void StreamTable::release_tables(JobId job_id) {
  for (auto& [id, stream] : get_job_streams(job_id)) stream.release_table();
}

void StreamTable::release_decided_tables(JobId job_id) {
  for (auto& [id, stream] : get_job_streams(job_id)) {
    if (stream.has_succeeded()) stream.release_table();
  }
}

void StreamTable::prefetch_ranks(JobId job_id, const IndexSet& ranks) {
  for (auto& [id, stream] : get_job_streams(job_id)) stream.prefetch_ranks(ranks);
}

size_t StreamTable::count_lacking_streams(JobId job_id, Rank rank) {
  return std::ranges::count_if(get_job_streams(job_id),
                               [&](const auto& entry) { return entry.second.is_missing(rank); });
}

void StreamTable::fetch_rank(JobId job_id, Rank reader, Rank rank, FetchCompletion completion,
                             RankInterface interface) {
  struct Join {
    FetchCompletion completion;
    size_t pending_count;
    RecordCopies copies;
  };
  const auto is_needed = [&](const FenceStream& stream) {
    return interface != RankInterface::kLibbanyan || stream.may_have_libbanyan_records();
  };
  const auto is_lacking = [&](const auto& entry) {
    return is_needed(entry.second) && entry.second.is_missing(rank);
  };
  size_t stream_count = 0;
  for (auto& [id, stream] : get_job_streams(job_id)) {
    if (!stream.is_missing(rank)) continue;
    if (is_needed(stream)) {
      ++stream_count;
    } else {
      stream.prefetch_ranks(IndexSet({rank, rank + 1}));  // until then, each get asks the daemon
    }
  }
  if (stream_count == 0) {
    deferred_completions_.try_emplace(job_id, tree_.mesh.get_scheduler())
        .first->second.add_completion(std::move(completion));
    return;
  }
  if (stream_count == 1) {
    std::ranges::find_if(get_job_streams(job_id), is_lacking)
        ->second.fetch_rank(reader, rank, std::move(completion));
    return;
  }
  const auto join = std::make_shared<Join>(Join{std::move(completion), stream_count});
  const auto complete_part = [join](const RecordCopies& copies) {
    join->copies.add_copies(copies);
    if (--join->pending_count == 0) join->completion(join->copies);
  };
  for (auto& entry : get_job_streams(job_id)) {
    if (is_lacking(entry)) entry.second.fetch_rank(reader, rank, complete_part);
  }
}

std::ranges::subrange<StreamTable::StreamMap::iterator> StreamTable::get_job_streams(JobId job_id) {
  return {streams_.lower_bound({job_id}), streams_.upper_bound({job_id, UINT64_MAX, UINT64_MAX})};
}

}  // namespace banyan
