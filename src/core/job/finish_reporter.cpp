#include "core/job/finish_reporter.hpp"

#include "core/job/job_protocol.hpp"
#include "core/topology/ring_stride.hpp"

namespace banyan {
namespace {

Frame make_finish_report(const Job& job) {
  const IndexSet ranks = job.exited_local_ranks - job.dead_local_ranks;
  return make_frame(wire::RanksFinishedT{.job_id = job.id, .ranks = ranks.to_wire()});
}

// A live node whose path to the root shares no node with this node's. The search starts at a
// different index on each node, and leaves a dead range in one step, which spreads the connections.
std::optional<NodeIndex> find_relay_node(const Mesh& mesh) {
  const Tree& tree = mesh.get_control_tree();
  const View& view = mesh.get_view();
  const IndexSet excluded_nodes =
      view.dead_nodes | view.bypassed_nodes | view.get_leaf_nodes(mesh.get_node_table());
  const uint32_t node_count = mesh.get_node_table().get_node_count();
  const uint64_t stride = get_ring_stride(node_count);
  for (uint32_t offset = 0; offset < node_count; ++offset) {
    const NodeIndex node = (mesh.get_self() + node_count / 2 + offset * stride) % node_count;
    if (!excluded_nodes.contains(node) &&
        tree.get_next_hop(kRootNode, node) != tree.get_next_hop(kRootNode, mesh.get_self())) {
      return node;
    }
  }
  return std::nullopt;
}

}  // namespace

// The root needs it only if this node is lost before the job ends, so most jobs never send it.
void FinishReporter::schedule_report() {
  constexpr std::chrono::milliseconds kFinishReportDelay{100};
  report_timer_.start_unless_pending(kFinishReportDelay, [this] {
    last_sequence_ = tree_.reporter.send_report(make_finish_report(job_));
    if (!relay_timer_.is_pending()) schedule_relay();
  });
}

// A report that waits at a paused ancestor is rejected once this node is dead, and one that waits
// at a root is lost if that is replaced. A node in another subtree of the root therefore repeats an
// unacknowledged one as its own.
void FinishReporter::schedule_relay() {
  constexpr std::chrono::milliseconds kAcknowledgementTimeout{200};
  relay_timer_.start(kAcknowledgementTimeout, [this, sequence = last_sequence_] {
    Mesh& mesh = tree_.mesh;
    if (last_sequence_ > sequence) schedule_relay();
    if (tree_.reporter.get_acknowledged_sequence(Lane::kEvents) >= sequence ||
        (mesh.get_control_parent() == kRootNode && !mesh.get_node_table().is_resident())) {
      return;
    }
    if (const auto relay = find_relay_node(mesh)) {
      mesh.send_frame(*relay, Channel::kControl, make_finish_report(job_));
    }
  });
}

}  // namespace banyan
