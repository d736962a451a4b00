#pragma once

#include "core/stream/fence_stream.hpp"

namespace banyan {

// A node's streams (fence_stream.hpp), by fence.
class StreamTable {
 public:
  // A node with this many streams of a job votes to collect the next fence's data.
  static constexpr size_t kMaxStreamCount = 32;

  StreamTable(ControlTree& tree, BlockExchange& exchange, BackupClient& backup);

  // Connects ahead of a stream among `nodes`, of which there are more than kHolderCount.
  void open_channels(const Job& job, const IndexSet& nodes);
  void open_backup_link(const Job& job);
  // The nodes whose contributions this node uploads to the backup.
  IndexSet get_group(const Job& job, const IndexSet& nodes) {
    return find_or_create_layout(job, nodes)->group;
  }
  bool can_add_stream(JobId job_id, const IndexSet& nodes);
  // Starts to pull this node's copies ahead of add_stream. Harmless if the fence then collects.
  void pull_copies(const Job& job, const FenceId& id, const IndexSet& nodes,
                   const IndexSet& owners);
  // The contributions that this node holds in a stream among `nodes`, its own included.
  size_t count_copies(const Job& job, const IndexSet& nodes) {
    return 1 + find_or_create_layout(job, nodes)->copies.size();
  }
  void add_stream(const Job& job, JobStore& store, const StreamPlan& plan);
  FenceStream* find_stream(const FenceId& id);
  void erase_stream(const FenceId& id) { streams_.erase(id); }
  void erase_job_streams(JobId job_id);
  // The calls of FenceStream, for all streams of the job.
  void handle_backup_state(JobId job_id);
  bool pull_tables(JobId job_id);
  void release_tables(JobId job_id);
  // The same, only for the fences that have succeeded.
  void release_decided_tables(JobId job_id);

  // Completes, never inline, once the store or the completion's copies have the records of
  // `rank` that the streams lack now, as far as `interface` can read them.
  void fetch_rank(JobId job_id, Rank reader, Rank rank, FetchCompletion completion,
                  RankInterface interface);
  void prefetch_ranks(JobId job_id, const IndexSet& ranks);
  // Whether any death ends the job.
  bool are_deaths_fatal(const Job& job) const;
  // See FenceParticipant.
  void skip_background(JobId job_id) { are_deaths_fatal_.try_emplace(job_id, true); }
  void require_tables(const Job& job);

 private:
  using StreamMap = std::map<FenceId, FenceStream>;

  std::ranges::subrange<StreamMap::iterator> get_job_streams(JobId job_id);
  size_t count_lacking_streams(JobId job_id, Rank rank);
  const std::shared_ptr<const StreamLayout>& find_or_create_layout(const Job& job,
                                                                   const IndexSet& nodes);

  ControlTree& tree_;
  BlockExchange& exchange_;
  BackupClient& backup_;
  StreamMap streams_;
  std::map<JobId, DeferredCompletions> deferred_completions_;
  std::map<JobId, bool> are_deaths_fatal_;  // whatever the failure policy; absent means false
  std::shared_ptr<const StreamLayout> last_layout_;
  uint64_t last_backup_incarnation_ = 0;  // of the job of last_layout_
};

}  // namespace banyan
