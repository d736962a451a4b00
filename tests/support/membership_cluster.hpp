// A root and its nodes that run only the membership protocol on a SimulatedNetwork. Checks the
// invariants of views and leases as they appear. A node that is fenced out exits.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "core/membership/root_membership.hpp"
#include "core/topology/tree.hpp"
#include "support/simulated_network.hpp"

namespace banyan::test {

class MembershipCluster {
 public:
  struct Member {
    std::unique_ptr<Membership> membership;
    // In global time, as are all times of this class.
    std::map<uint64_t, TimePoint> install_times_by_epoch;
    std::optional<TimePoint> lease_deadline;
    TimePoint lease_valid_until;
    std::optional<FencingReason> fencing_reason;
    Duration cpu_wait_time{};
    uint32_t candidate_count = 0;  // requested; none starts
  };

  // A node's ProcessIndex is its NodeIndex; the root's is `node_count`.
  MembershipCluster(uint32_t node_count, uint32_t radix, uint64_t seed, bool is_resident = false);

  void start_member(NodeIndex node);
  // Starts every member, ends the startup and runs to a random phase of the heartbeat round.
  void start_all();
  void run_for(Duration duration) { network_.run_for(duration); }
  TimePoint get_time() { return network_.get_scheduler().get_time(); }

  SimulatedNetwork& get_network() { return network_; }
  uint32_t get_node_count() const { return table_->get_node_count(); }
  IndexSet get_all_nodes() const { return IndexSet({0, get_node_count()}); }
  IndexSet draw_nodes(uint32_t count);
  // `node` may be kRootNode.
  ProcessIndex get_index(NodeIndex node) const { return std::min(node, get_node_count()); }
  SimulatedProcess& get_process(NodeIndex node) { return network_.get_process(get_index(node)); }
  Member& get_member(NodeIndex node) { return members_[get_index(node)]; }
  RootMembership& get_root() {
    return dynamic_cast<RootMembership&>(*get_member(kRootNode).membership);
  }

  // The root's newest view, and its control tree.
  const View& get_view() const { return views_.back(); }
  Tree get_tree() const;
  IndexSet get_fenced_nodes() const;
  uint64_t sum_counter(uint64_t ProcessCounters::*counter);
  // When `observer` first had a view in which all of `nodes` are dead, or TimePoint::max().
  TimePoint get_detection_time(NodeIndex observer, const IndexSet& nodes);
  // The latest such time among the root and the nodes that are neither dead nor ended.
  TimePoint get_detection_time(const IndexSet& nodes);
  const std::vector<std::string>& get_violations() const { return violations_; }

 private:
  void record_view(NodeIndex node, const View& view);
  void record_lease(NodeIndex node, const membership::Lease& lease);
  void check_declaration_time(NodeIndex dead_node);
  void check_invariant(bool condition, NodeIndex node, const char* description);

  SimulatedNetwork network_;
  std::shared_ptr<const NodeTable> table_;
  std::vector<Member> members_;
  std::vector<View> views_{View{}};  // indexed by epoch
  std::vector<std::string> violations_;
};

}  // namespace banyan::test
