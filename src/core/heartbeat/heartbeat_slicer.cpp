#include "core/heartbeat/heartbeat_slicer.hpp"

namespace banyan::membership {
namespace {

// About one segment of a membership link.
constexpr size_t kMaxUnslicedTableBytes = 512;

size_t count_table_bytes(const SequenceTable::WireGroups* groups) {
  constexpr size_t kGroupOverheadBytes = 32;
  size_t byte_count = 0;
  for (uint32_t index = 0; index < flatbuffers::VectorLength(groups); ++index) {
    const wire::NodeSet* nodes = groups->Get(index)->nodes();
    if (nodes == nullptr) continue;
    byte_count += kGroupOverheadBytes + flatbuffers::VectorLength(nodes->bitmap()) +
                  flatbuffers::VectorLength(nodes->ranges()) * sizeof(wire::IndexRange);
  }
  return byte_count;
}

}  // namespace

HeartbeatSlicer::HeartbeatSlicer(const Context& context, Frame heartbeat_frame)
    : frame_(std::move(heartbeat_frame)) {
  if (context.table->is_resident() || get_encoded_size(frame_) <= kMaxUnslicedTableBytes) return;
  const auto* message = get_header<wire::MembershipHeartbeat>(frame_);
  if (message == nullptr || count_table_bytes(message->answers()) <= kMaxUnslicedTableBytes) return;
  auto heartbeat = Heartbeat::from_frame(frame_, {0, context.get_node_count()});
  if (!heartbeat) return;
  heartbeat->deferrals = {};
  Tree tree = context.get_heartbeat_tree(heartbeat->view.dead_nodes);
  SequenceTable answers = std::exchange(heartbeat->answers, {});
  content_ = Content{std::move(tree), std::move(answers), std::move(*heartbeat)};
}

Frame HeartbeatSlicer::get_frame(std::span<const NodeIndex> receivers) {
  if (!content_) return frame_;
  std::vector<IndexRange> subtrees;
  for (const NodeIndex node : receivers) subtrees.push_back(content_->tree.get_subtree(node));
  content_->heartbeat.answers =
      content_->answers.select_nodes(IndexSet::from_ranges(std::move(subtrees)));
  return content_->heartbeat.to_frame();
}

}  // namespace banyan::membership
