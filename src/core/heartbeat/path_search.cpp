#include "core/heartbeat/path_search.hpp"

namespace banyan::membership {
namespace {

constexpr uint32_t kMinNodesPerTurn = 16;
constexpr uint32_t kMaxTurnCount = 12;
static_assert(kRootTimeout + (kMaxTurnCount + 4) * kHeartbeatInterval <= kFailureTimeout,
              "the last turn must leave time for the root's probe");
// A turn of the largest tree takes one round.
constexpr Duration kDialInterval = kHeartbeatInterval * kMaxTurnCount / kMaxNodeCount;

}  // namespace

void PathSearch::handle_heartbeat(const Heartbeat& heartbeat, Duration interval) {
  targets_ = heartbeat.unreached_nodes;
  const Round round = get_round(heartbeat.sequence);
  if (std::exchange(round_, round) == round) return;
  report_counts_.clear();
  dialed_nodes_ = dialed_nodes_ & targets_;
  // After an outage of this node or of the root, the listed nodes have probably just had the same.
  if (targets_.empty() || interval >= kRootTimeout) return;
  const uint32_t turn_count =
      std::min((context_.get_live_nodes().size() - 1) / kMinNodesPerTurn + 1, kMaxTurnCount);
  const uint32_t position = (IndexSet({0, context_.self}) - context_.view.dead_nodes).size();
  if (position % turn_count != round % turn_count) return;
  dial_timer_.start_unless_pending(
      kDialInterval * (position / turn_count), [this, ballot = heartbeat.get_ballot()] {
        IndexSet nodes = targets_ & context_.get_live_nodes();
        nodes.erase(context_.self);
        dialed_nodes_ |= nodes;
        for (const NodeIndex node : nodes.to_vector()) {
          links_.send_frame(node, make_frame(wire::MembershipPathT{
                                      .ballot = ballot, .node = node, .relay = context_.self}));
        }
      });
}

bool PathSearch::admit_report(const wire::MembershipPath& report) {
  return targets_.contains(report.node()) && ++report_counts_[report.node()] <= kMaxTargetCount;
}

}  // namespace banyan::membership
