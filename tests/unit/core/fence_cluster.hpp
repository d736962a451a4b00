// One job's fence protocol on a SimulatedMeshCluster, with a minimal stand-in for the job protocol.
#pragma once

#include "core/fence/fence_coordinator.hpp"
#include "core/fence/fence_participant.hpp"
#include "rank_abi/store_reader.hpp"
#include "support/heap_segment.hpp"
#include "support/simulated_backup.hpp"
#include "support/simulated_mesh.hpp"
#include "wire/launcher_generated.h"

namespace banyan::test {

class FenceCluster : public SimulatedMeshCluster {
 public:
  static constexpr JobId kJobId = 7;
  static constexpr size_t kBackupLimitBytes = size_t{1} << 30;

  // lone_node has a machine to itself, so its limit includes the others' overflow.
  FenceCluster(const Options& options, uint32_t ranks_per_node, uint64_t store_limit_bytes = 0,
               wire::FenceData fence_data = wire::FenceData::Collect,
               wire::FailurePolicy failure_policy = wire::FailurePolicy::Auto,
               std::optional<size_t> backup_limit_bytes = kBackupLimitBytes,
               size_t overflow_bytes = 0, std::optional<NodeIndex> lone_node = std::nullopt)
      : SimulatedMeshCluster(options),
        backup_(get_scheduler(), backup_limit_bytes.value_or(0)),
        ranks_per_node_(ranks_per_node),
        root_tree_(get_mesh(kRootNode)),
        coordinator_(root_tree_, root_jobs_,
                     [this](JobId, std::string name) { phases_.push_back(std::move(name)); }) {
    wire::JobSpecT spec;
    spec.job_id = kJobId;
    spec.map = {{0, options.node_count, ranks_per_node}};
    spec.store_limit_bytes = store_limit_bytes;
    spec.fence_data = fence_data;
    spec.failure_policy = failure_policy;
    if (backup_limit_bytes && may_need_backup(spec)) {
      spec.backup = std::make_unique<wire::BackupLocationT>();
      spec.backup->endpoint = std::make_unique<Endpoint>();
    }
    root_job_ = root_jobs_.add_job(spec);
    for (NodeIndex node = 0; node < options.node_count; ++node) {
      const bool is_lone_node = node == lone_node;
      spec.store_limit_bytes = store_limit_bytes + (is_lone_node ? overflow_bytes : 0);
      nodes_.emplace_back(get_mesh(node), backup_, is_lone_node ? 0 : overflow_bytes)
          .jobs.add_job(spec);
    }
    root_tree_.reporter.get_dispatcher().add_handler<wire::AbortJobT>(
        [this](NodeIndex, const wire::AbortJobT& request) {
          abort_reasons_.push_back(request.reason);
        });
    root_tree_.mesh.add_view_observer(
        [this](const IndexSet& nodes) { announce_deaths(root_job_->map.get_ranks(nodes)); });
  }

  void run_for(Duration duration) { get_scheduler().run_for(duration); }
  const SegmentLog& get_log() const { return root_tree_.records.get_log(); }
  SimulatedBackup& get_backup() { return backup_; }
  IndexSet get_all_ranks() const { return root_job_->map.get_all_ranks(); }
  const std::vector<std::string>& get_phases() const { return phases_; }
  const std::vector<std::string>& get_abort_reasons() const { return abort_reasons_; }
  const IndexSet& get_dead_ranks(Rank observer) {
    return get_node(observer).jobs.find_job(kJobId)->dead_ranks;
  }

  Status put_value(Rank rank, std::string_view key, std::string_view value) {
    return get_node(rank).store.put_value(kJobId, rank, key, as_byte_span(value));
  }

  StoreReader get_reader(Rank rank) {
    return {get_node(rank).store.get_segment(kJobId)->get_memory().data(), rank};
  }

  JobStore& get_job_store(Rank rank) { return *get_node(rank).store.find_job_store(kJobId); }
  size_t get_reserved_bytes(Rank rank) { return get_job_store(rank).get_reserved_bytes(); }

  HeapSegment& get_heap_segment(Rank rank) { return *get_node(rank).segment; }
  size_t get_preallocation_end_offset(Rank rank) {
    return get_heap_segment(rank).get_preallocation_end_offset();
  }

  std::optional<std::string_view> get_value(Rank reader, Rank owner, std::string_view key,
                                            const RecordCopies& copies = {}) {
    const StoredValue value = copies.find_value(get_reader(reader), owner, key);
    if (value.data == nullptr) return std::nullopt;
    return as_string_view({value.data, value.size});
  }

  void enter_fence(Rank rank, const IndexSet& participants, FenceCompletion completion) {
    get_node(rank).fence.enter_fence(kJobId, rank, participants, std::move(completion));
  }

  FenceParticipant& get_participant(Rank rank) { return get_node(rank).fence; }

  void exit_rank(Rank rank) { get_node(rank).jobs.end_local_rank(kJobId, rank, false); }

  void kill_rank(Rank rank) {
    get_node(rank).jobs.end_local_rank(kJobId, rank, true);
    root_tree_.mesh.get_scheduler().schedule_task(std::chrono::milliseconds(100), [this, rank] {
      announce_deaths(IndexSet::from_indexes({rank}));
    });
  }

  // The rank's daemon learns of the death only when it polls.
  void kill_rank_unnoticed(Rank rank) {
    get_node(rank).poll_ranks = [this, rank] { kill_rank(rank); };
  }

  // These make the job's announcement reach the node of `rank` late.
  void remove_job_from_node(Rank rank) { get_node(rank).jobs.remove_job(kJobId); }
  void add_job_to_node(Rank rank) { get_node(rank).jobs.add_job(root_job_->spec); }

  // The rank has been killed, but the kernel has not reported its exit.
  void set_terminating(Rank rank) { get_node(rank).has_terminating_rank = true; }

  void remove_job() {
    root_jobs_.remove_job(kJobId);
    root_tree_.reducer.retire_job(kJobId);
    for (Node& node : nodes_) {
      node.jobs.remove_job(kJobId);
      node.tree.reducer.retire_job(kJobId);
    }
  }

  // The most sets, transfers and ballots that the root or a running node holds.
  size_t get_max_record_count() {
    size_t count = coordinator_.get_record_count() + root_tree_.reducer.get_ballot_count();
    for (const Node& node : nodes_) {
      if (is_silent(node.tree.mesh.get_self())) continue;
      count = std::max(count, node.fence.get_record_count() + node.tree.reducer.get_ballot_count());
    }
    return count;
  }

 private:
  // Any table with a set of ranks can serve as the announcement of deaths.
  using DeathAnnouncement = wire::FenceConfirmVoteT;

  struct Node {
    Node(Mesh& mesh, SimulatedBackup& backup, size_t overflow_bytes)
        : tree(mesh),
          jobs(mesh.get_self()),
          store(mesh, jobs,
                [this, overflow_bytes](size_t fixed_bytes, size_t limit_bytes, uint32_t) {
                  auto result = create_heap_segment(fixed_bytes + overflow_bytes, limit_bytes);
                  result->set_overflow_bytes(overflow_bytes);
                  segment = dynamic_cast<HeapSegment*>(result.get());
                  return result;
                }),
          fence(
              tree, jobs, store,
              [this](JobId, const IndexSet&) {
                poll_ranks();
                return !has_terminating_rank;
              },
              &backup.add_transport(mesh.get_scheduler())) {
      tree.announcer.get_dispatcher().add_handler<DeathAnnouncement>(
          [this](const DeathAnnouncement& deaths) {
            jobs.add_dead_ranks(kJobId, IndexSet::from_wire(deaths.dead_ranks));
          });
    }

    ControlTree tree;
    JobTable jobs;
    HeapSegment* segment = nullptr;  // the last one of `store`
    Store store;
    FenceParticipant fence;
    std::function<void()> poll_ranks = [] {};
    bool has_terminating_rank = false;
  };

  Node& get_node(Rank rank) { return nodes_.at(rank / ranks_per_node_); }

  void announce_deaths(const IndexSet& ranks) {
    const IndexSet newly_dead_ranks = ranks - root_job_->dead_ranks;
    DeathAnnouncement deaths;
    deaths.dead_ranks = newly_dead_ranks.to_wire();
    root_tree_.announcer.announce_frame(root_job_->map.get_all_nodes(), make_frame(deaths));
    root_jobs_.add_dead_ranks(kJobId, newly_dead_ranks);
  }

  SimulatedBackup backup_;
  uint32_t ranks_per_node_;
  ControlTree root_tree_;
  JobTable root_jobs_{kRootNode};
  FenceCoordinator coordinator_;
  const Job* root_job_ = nullptr;
  std::deque<Node> nodes_;
  std::vector<std::string> phases_;
  std::vector<std::string> abort_reasons_;
};

// A value of `size` bytes in which every position depends on `seed`.
inline std::string make_value(uint64_t seed, size_t size) {
  std::minstd_rand random(seed + 1);
  std::string value(size, '\0');
  for (char& character : value) character = static_cast<char>(random());
  return value;
}

}  // namespace banyan::test
