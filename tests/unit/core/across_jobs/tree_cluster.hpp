// A resident tree with all protocols above the mesh, whose ranks do only what a test tells them.
#pragma once

#include "core/node.hpp"
#include "core/root.hpp"
#include "support/heap_segment.hpp"
#include "support/simulated_mesh.hpp"

namespace banyan::test {

class TreeCluster : public SimulatedMeshCluster {
 public:
  TreeCluster(uint32_t node_count, uint64_t seed)
      : SimulatedMeshCluster({.node_count = node_count, .seed = seed, .is_resident = true}) {
    for (NodeIndex node = 0; node < node_count; ++node) hosts_.emplace_back(get_mesh(node));
    add_root(get_mesh(kRootNode));
  }

  Root& get_root() { return roots_.back(); }
  Node& get_node(NodeIndex node) { return hosts_.at(node).node; }
  NodeIndex find_node(JobId job_id, Rank rank) const { return maps_.at(job_id).get_node(rank); }
  void run_for(Duration duration) { get_scheduler().run_for(duration); }

  // The job continues after deaths.
  void start_job(JobId job_id, wire::MapBlock block, uint64_t store_limit_bytes = 1 << 20) {
    wire::JobSpecT spec;
    spec.job_id = job_id;
    spec.map = {block};
    spec.failure_policy = wire::FailurePolicy::Continue;
    spec.fence_data = wire::FenceData::Collect;
    spec.store_limit_bytes = store_limit_bytes;
    maps_[job_id] = JobMap::from_blocks(spec.map).value();
    get_root().jobs.submit_job(spec, std::chrono::seconds(5));
    run_for(std::chrono::seconds(1));
  }

  // `exit` is a death if it has a signal.
  void end_rank(JobId job_id, Rank rank, RankExit exit = {}) {
    hosts_.at(find_node(job_id, rank)).end_rank(job_id, rank, exit);
  }

  // The rank's daemon learns of the death only when it polls, or after a second.
  void kill_rank_unnoticed(JobId job_id, Rank rank) {
    Host& host = hosts_.at(find_node(job_id, rank));
    host.killed_ranks[job_id].insert(rank);
    host.node.mesh.get_scheduler().schedule_task(std::chrono::seconds(1), [&host, job_id, rank] {
      host.poll_ranks(job_id, IndexSet::from_indexes({rank}));
    });
  }

  void fail_over_root() {
    add_root(replace_root()).recover_state([] {}, [] {});
    publish_successor();
  }

 private:
  struct Host : RankHost {
    explicit Host(Mesh& mesh)
        : node(mesh, {.create_segment = &create_heap_segment,
                      .get_statistics = [] { return wire::Statistics(); },
                      .wait_for_lease = [] {},
                      .shutdown = {[] {}, [] {}}}) {
      node.job_runner.set_rank_host(*this);
    }

    void end_rank(JobId job_id, Rank rank, RankExit exit) {
      const Job* job = node.job_table.find_job(job_id);
      if (job == nullptr || job->exited_local_ranks.contains(rank)) return;
      node.job_runner.on_rank_exited(job_id, rank, exit);
      if (job->exited_local_ranks == job->local_ranks) node.job_runner.on_job_drained(job_id);
    }

    void prepare_job(const Job& /*job*/, Completion completion) override { completion({}); }
    void start_ranks(const Job& /*job*/, Completion completion) override { completion({}); }
    void signal_ranks(JobId /*job_id*/, int /*signal_number*/) override {}
    void poll_ranks(JobId job_id, const IndexSet& ranks) override {
      for (const Rank rank : (killed_ranks[job_id] & ranks).to_vector()) {
        end_rank(job_id, rank, {.signal_number = 9});
      }
    }
    void set_output_paused(bool /*is_paused*/) override {}
    void remove_job(JobId /*job_id*/) override {}

    Node node;
    std::map<JobId, IndexSet> killed_ranks;
  };

  Root& add_root(Mesh& mesh) {
    return roots_.emplace_back(
        mesh,
        JobCoordinator::Ports{.send_to_launcher = [](JobId, const Frame&) {},
                              .get_host_name = [](NodeIndex) { return "host"; },
                              .get_suspects = [] { return IndexSet(); },
                              .on_job_prepared = [] {},
                              .get_statistics = [] { return wire::Statistics(); }},
        Shutdown::Callbacks{[] {}, [] {}});
  }

  std::deque<Host> hosts_;
  std::deque<Root> roots_;
  std::map<JobId, JobMap> maps_;
};

}  // namespace banyan::test
