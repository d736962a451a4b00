// One job of SimulatedMessageRanks on a simulated mesh, without the job protocol.
#pragma once

#include <malloc.h>

#include <memory>
#include <vector>

#include "support/simulated_mesh.hpp"
#include "support/simulated_message_rank.hpp"

namespace banyan::test {

class MessagingCluster : public SimulatedMeshCluster {
 public:
  static constexpr JobId kJobId = 7;

  MessagingCluster(const Options& options, uint32_t ranks_per_node,
                   size_t backlog_limit = kRankBacklogLimit)
      : SimulatedMeshCluster(options), ranks_per_node_(ranks_per_node) {
    wire::JobSpecT spec;
    spec.job_id = kJobId;
    spec.map = {{0, options.node_count, ranks_per_node}};
    daemons_.try_emplace(kRootNode, get_mesh(kRootNode));
    for (NodeIndex node = 0; node < options.node_count; ++node) {
      Daemon& daemon = daemons_.try_emplace(node, get_mesh(node)).first->second;
      for (const Rank rank : daemon.job_table.add_job(spec)->local_ranks.to_vector()) {
        ranks_.push_back(std::make_unique<SimulatedMessageRank>(
            get_mesh(node).get_scheduler(), daemon.messenger, kJobId, rank, backlog_limit));
      }
    }
  }

  SimulatedMessageRank& get_rank(Rank rank) { return *ranks_.at(rank); }
  Messenger& get_messenger(NodeIndex node) { return daemons_.at(node).messenger; }
  void run_for(Duration duration) { get_scheduler().run_for(duration); }

  void exit_rank(Rank rank) { end_rank(rank, false); }

  void kill_rank(Rank rank) {
    end_rank(rank, true);
    announce_deaths({rank, rank + 1});
  }

  // Also announces the death of the node's ranks.
  void declare_node_dead(NodeIndex node) {
    declare_dead(IndexSet::from_indexes({node}));
    dead_nodes_.insert(node);
    announce_deaths({node * ranks_per_node_, (node + 1) * ranks_per_node_});
  }

  uint64_t get_resent_message_count() const {
    uint64_t count = 0;
    for (const auto& [node, daemon] : daemons_) {
      count += daemon.messenger.get_resent_message_count();
    }
    return count;
  }

  // Returns the heap bytes that the daemon held. The cluster must not run afterwards.
  size_t destroy_daemon(NodeIndex node) {
    const auto before = mallinfo2();
    daemons_.erase(node);
    const auto after = mallinfo2();
    return before.uordblks + before.hblkhd - after.uordblks - after.hblkhd;
  }

 private:
  struct Daemon {
    explicit Daemon(Mesh& mesh) : job_table(mesh.get_self()), messenger(mesh, job_table) {}

    JobTable job_table;
    Messenger messenger;
  };

  void end_rank(Rank rank, bool is_dead) {
    get_rank(rank).set_sleeping(true);
    daemons_.at(rank / ranks_per_node_).job_table.end_local_rank(kJobId, rank, is_dead);
  }

  // Nodes learn at different times, and after the view unless they are paused.
  void announce_deaths(IndexRange ranks) {
    for (auto& [node, daemon] : daemons_) {
      if (node == kRootNode || dead_nodes_.contains(node)) continue;
      get_mesh(node).get_scheduler().schedule_task(
          std::chrono::milliseconds(21 + node % 5),
          [table = &daemon.job_table, ranks] { table->add_dead_ranks(kJobId, IndexSet(ranks)); });
    }
  }

  uint32_t ranks_per_node_;
  IndexSet dead_nodes_;
  std::map<NodeIndex, Daemon> daemons_;
  std::vector<std::unique_ptr<SimulatedMessageRank>> ranks_;
};

}  // namespace banyan::test
