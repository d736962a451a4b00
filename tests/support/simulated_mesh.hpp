// An in-memory cluster that keeps the Mesh contract, for testing the protocols above it.
#pragma once

#include <deque>
#include <map>
#include <memory>
#include <random>
#include <tuple>

#include "core/mesh/mesh.hpp"
#include "support/simulated_scheduler.hpp"

namespace banyan::test {

class SimulatedMeshCluster {
 public:
  struct Options {
    uint32_t node_count = 1;
    uint32_t radix = 2;
    uint32_t nodes_per_machine = 1;
    uint64_t seed = 0;
    bool is_resident = false;
    // A frame's delay is uniform in [min_delay, max_delay], and so is a view's, times 10.
    Duration min_delay{50};
    Duration max_delay{2000};
    uint32_t joining_node_count = 0;  // the last ones of node_count, until promote_nodes
  };

  struct Traffic {
    uint64_t frame_count = 0;
    uint64_t byte_count = 0;
    uint64_t remote_byte_count = 0;  // to other machines
  };

  explicit SimulatedMeshCluster(const Options& options);
  ~SimulatedMeshCluster();

  SimulatedScheduler& get_scheduler() { return scheduler_; }
  // In these functions `node` may be kRootNode.
  Mesh& get_mesh(NodeIndex node);
  Traffic get_sent_traffic(NodeIndex node);
  // Holds the node's timers, frames and views for `duration`.
  void pause_node(NodeIndex node, Duration duration);
  // The node runs nothing more, and its frames in flight may be lost. Nobody is told.
  void silence_node(NodeIndex node);
  bool is_silent(NodeIndex node);

  // The root installs a new view at once, and each other node after a delay. Dead nodes that were
  // not silenced keep running with their old view.
  void declare_dead(const IndexSet& nodes);
  void set_bypassed_nodes(const IndexSet& nodes);
  void promote_nodes();
  // Silences the root and creates its successor. publish_successor then gives that its first view.
  Mesh& replace_root();
  void publish_successor();

 private:
  class Member;

  Member& get_member(NodeIndex node);
  Duration draw_delay();
  View& add_view();
  void publish_view();

  Options options_;
  SimulatedScheduler scheduler_;
  std::mt19937_64 random_;
  std::shared_ptr<const NodeTable> table_;
  std::deque<View> views_{View{}};
  std::vector<std::unique_ptr<Member>> members_;  // the nodes, then the root of each term
};

}  // namespace banyan::test
