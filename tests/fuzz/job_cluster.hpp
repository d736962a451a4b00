// A root and nodes with all protocols above the mesh, which run one job of 2 ranks per node.
#pragma once

#include <deque>

#include "core/mesh/reliable_mesh.hpp"
#include "core/node.hpp"
#include "core/root.hpp"
#include "daemon/node/shared_segment.hpp"
#include "fuzz/corrupting_transport.hpp"
#include "support/simulated_network.hpp"

namespace banyan::test {

class JobCluster : private RankHost {
 public:
  static constexpr JobId kJobId = 1;
  static constexpr uint32_t kNodeCount = 3;
  static constexpr uint32_t kRankCount = 2 * kNodeCount;

  // `input` selects the mesh frames to corrupt.
  explicit JobCluster(FuzzInput& input) : corrupter_(input) {
    std::vector<NodeEntry> entries(kNodeCount);
    for (NodeEntry& entry : entries) entry = network_.add_process().get_node_entry();
    table_ = std::make_shared<NodeTable>(2, network_.add_process().get_node_entry(), entries);
    const auto get_statistics = [] { return wire::Statistics(); };
    const auto create_segment = [](size_t fixed_bytes, size_t, uint32_t) {
      return std::make_shared<SharedSegment>(fixed_bytes + (size_t{1} << 20));
    };
    const Shutdown::Callbacks shutdown{[] {}, [] {}};
    for (NodeIndex node = 0; node < kNodeCount; ++node) {
      nodes_.emplace_back(create_mesh(node), Node::Ports{.create_segment = create_segment,
                                                         .get_statistics = get_statistics,
                                                         .wait_for_lease = [] {},
                                                         .shutdown = shutdown});
      nodes_.back().job_runner.set_rank_host(*this);
    }
    root_.emplace(create_mesh(kRootNode),
                  JobCoordinator::Ports{.send_to_launcher = [](JobId, const Frame&) {},
                                        .get_host_name = [](NodeIndex) { return "host"; },
                                        .get_suspects = [] { return IndexSet(); },
                                        .on_job_prepared = [] {},
                                        .get_statistics = get_statistics},
                  shutdown);
    wire::JobSpecT spec;
    spec.job_id = kJobId;
    spec.map.emplace_back(0, kNodeCount, 2);
    root_->jobs.submit_job(spec, std::chrono::seconds(5));
    deliver_frames();
  }

  Node& get_node(Rank rank) { return nodes_[rank / 2]; }
  void deliver_frames() { network_.run_for(std::chrono::milliseconds(100)); }

 private:
  Mesh& create_mesh(NodeIndex node) {
    SimulatedProcess& process = network_.get_process(std::min(node, kNodeCount));
    return meshes_.emplace_back(
        process, corrupter_.wrap_transport(process.get_transport(SimulatedService::kMesh)), table_,
        node);
  }

  void prepare_job(const Job& /*job*/, Completion completion) override { completion({}); }
  void start_ranks(const Job& /*job*/, Completion completion) override { completion({}); }
  void signal_ranks(JobId /*job_id*/, int /*signal_number*/) override {}
  void poll_ranks(JobId /*job_id*/, const IndexSet& /*ranks*/) override {}
  void set_output_paused(bool /*is_paused*/) override {}
  void remove_job(JobId /*job_id*/) override {}

  SimulatedNetwork network_{1};
  FrameCorrupter corrupter_;
  std::shared_ptr<const NodeTable> table_;
  std::deque<ReliableMesh> meshes_;
  std::deque<Node> nodes_;
  std::optional<Root> root_;
};

}  // namespace banyan::test
