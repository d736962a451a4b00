#include "core/heartbeat/heartbeat_slicer.hpp"

#include "wire/control_tree_generated.h"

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

bool has_large_table(const Frame& heartbeat_frame) {
  if (get_encoded_size(heartbeat_frame) <= kMaxUnslicedTableBytes) return false;
  const auto* message = get_header<wire::MembershipHeartbeat>(heartbeat_frame);
  return message != nullptr && count_table_bytes(message->answers()) > kMaxUnslicedTableBytes;
}

}  // namespace

HeartbeatSlicer::HeartbeatSlicer(const Context& context, Frame heartbeat_frame)
    : frame_(std::move(heartbeat_frame)) {
  const auto batch_frame = decode_frame(frame_.payload);
  const auto* batch = batch_frame ? get_header<wire::AnnouncementBatch>(*batch_frame) : nullptr;
  const bool slices_answers = !context.table->is_resident() && has_large_table(frame_);
  if (batch == nullptr && !slices_answers) return;
  auto heartbeat = Heartbeat::from_frame(frame_, {0, slices_answers ? context.get_node_count() : 0},
                                         context.view);
  if (!heartbeat) return;
  tree_ = context.get_heartbeat_tree(heartbeat->view.dead_nodes);
  if (batch != nullptr) batch_nodes_ = decode_node_set(batch->nodes());
  if (!slices_answers) return;
  heartbeat->deferrals = {};
  SequenceTable answers = std::exchange(heartbeat->answers, {});
  content_ = Content{std::move(answers), std::move(*heartbeat)};
}

Frame HeartbeatSlicer::get_frame(std::span<const NodeIndex> receivers) {
  if (!tree_) return frame_;
  std::vector<IndexRange> subtrees;
  for (const NodeIndex node : receivers) subtrees.push_back(tree_->get_subtree(node));
  const IndexSet nodes = IndexSet::from_ranges(std::move(subtrees));
  Frame frame = frame_;
  if (content_) {
    content_->heartbeat.answers = content_->answers.select_nodes(nodes);
    frame = content_->heartbeat.to_frame();
  }
  frame.payload = (nodes & batch_nodes_).empty() ? Bytes() : frame_.payload;
  return frame;
}

}  // namespace banyan::membership
