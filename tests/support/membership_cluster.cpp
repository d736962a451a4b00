#include "support/membership_cluster.hpp"

#include <algorithm>

#include "core/membership/node_membership.hpp"

namespace banyan::test {

MembershipCluster::MembershipCluster(uint32_t node_count, uint32_t radix, uint64_t seed,
                                     bool is_resident)
    : network_(seed), members_(node_count + 1) {
  std::vector<NodeEntry> entries;
  entries.reserve(node_count);
  for (NodeIndex node = 0; node < node_count; ++node) {
    entries.push_back(network_.add_process().get_node_entry());
  }
  table_ = std::make_shared<NodeTable>(radix, network_.add_process().get_node_entry(), entries,
                                       is_resident);
}

void MembershipCluster::start_member(NodeIndex node) {
  SimulatedProcess& process = get_process(node);
  MembershipCallbacks callbacks;
  callbacks.on_view = [this, node](const View& view) { record_view(node, view); };
  callbacks.on_lease = [this, node](const membership::Lease& lease) { record_lease(node, lease); };
  callbacks.start_root = [this, node](const NodeTable&, const wire::CandidacyT&) {
    ++get_member(node).candidate_count;
  };
  callbacks.on_fenced_out = [this, node](FencingReason reason) {
    get_member(node).fencing_reason = reason;
    get_process(node).crash();
  };
  callbacks.get_cpu_wait_time = [this, node] { return get_member(node).cpu_wait_time; };
  Transport& transport = process.get_transport(SimulatedService::kMembership);
  auto& membership = get_member(node).membership;
  if (node == kRootNode) {
    membership = std::make_unique<RootMembership>(process, transport, table_, callbacks);
  } else {
    membership = std::make_unique<NodeMembership>(process, transport, table_, node, callbacks);
  }
}

void MembershipCluster::start_all() {
  start_member(kRootNode);
  for (NodeIndex node = 0; node < get_node_count(); ++node) start_member(node);
  get_member(kRootNode).membership->end_startup();
  run_for(std::chrono::milliseconds(1200) + network_.draw_duration(membership::kHeartbeatInterval));
}

IndexSet MembershipCluster::draw_nodes(uint32_t count) {
  IndexSet nodes;
  while (nodes.size() < count) {
    nodes.insert(static_cast<NodeIndex>(network_.draw_integer(get_node_count())));
  }
  return nodes;
}

Tree MembershipCluster::get_tree() const { return get_view().make_control_tree(*table_); }

IndexSet MembershipCluster::get_fenced_nodes() const {
  IndexSet nodes;
  for (NodeIndex node = 0; node < get_node_count(); ++node) {
    if (members_[node].fencing_reason) nodes.insert(node);
  }
  return nodes;
}

uint64_t MembershipCluster::sum_counter(uint64_t ProcessCounters::*counter) {
  uint64_t sum = 0;
  for (ProcessIndex index = 0; index < network_.get_process_count(); ++index) {
    sum += network_.get_process(index).get_counters().*counter;
  }
  return sum;
}

TimePoint MembershipCluster::get_detection_time(NodeIndex observer, const IndexSet& nodes) {
  for (const auto& [epoch, time] : get_member(observer).install_times_by_epoch) {
    if (views_.at(epoch).dead_nodes.contains(nodes)) return time;
  }
  return TimePoint::max();
}

TimePoint MembershipCluster::get_detection_time(const IndexSet& nodes) {
  TimePoint time = get_detection_time(kRootNode, nodes);
  for (const NodeIndex node : (get_all_nodes() - get_view().dead_nodes).to_vector()) {
    if (get_process(node).is_alive()) time = std::max(time, get_detection_time(node, nodes));
  }
  return time;
}

void MembershipCluster::record_view(NodeIndex node, const View& view) {
  if (node == kRootNode) {
    check_invariant(view.dead_nodes.contains(get_view().dead_nodes), node, "dead_nodes shrank");
    check_invariant((view.dead_nodes & view.bypassed_nodes).empty(), node, "bypassed a dead node");
    for (const NodeIndex dead_node : (view.dead_nodes - get_view().dead_nodes).to_vector()) {
      check_declaration_time(dead_node);
    }
    views_.push_back(view);
  }
  auto& install_times = get_member(node).install_times_by_epoch;
  check_invariant(view.epoch < views_.size() && views_[view.epoch] == view, node,
                  "its view differs from the root's view of the same epoch");
  check_invariant(install_times.lower_bound(view.epoch) == install_times.end(), node,
                  "its epoch did not increase");
  check_invariant(!view.dead_nodes.contains(node), node, "installed a view in which it is dead");
  install_times.emplace(view.epoch, get_time());
}

void MembershipCluster::record_lease(NodeIndex node, const membership::Lease& lease) {
  const Duration clock_offset = get_process(node).get_time() - get_time();
  get_member(node).lease_valid_until = lease.valid_until - clock_offset;
  if (get_view().dead_nodes.contains(node)) check_declaration_time(node);
  const TimePoint deadline = lease.expiry_time - clock_offset;
  check_invariant(deadline <= get_time() + membership::kLeaseDuration, node,
                  "its lease exceeds kLeaseDuration");
  if (const auto previous = std::exchange(get_member(node).lease_deadline, deadline)) {
    const Duration wait_time = get_member(node).cpu_wait_time + get_member(kRootNode).cpu_wait_time;
    check_invariant(*previous + wait_time > get_time(), node,
                    "its lease was extended after it had expired");
    check_invariant(*previous < deadline, node, "its lease deadline did not increase");
  }
}

void MembershipCluster::check_declaration_time(NodeIndex dead_node) {
  check_invariant(
      !get_process(dead_node).is_alive() || get_member(dead_node).lease_valid_until <= get_time(),
      dead_node, "it is declared dead while its lease is valid");
}

void MembershipCluster::check_invariant(bool condition, NodeIndex node, const char* description) {
  if (!condition) violations_.push_back("node " + std::to_string(node) + ": " + description);
}

}  // namespace banyan::test
