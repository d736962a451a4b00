#include "core/control/receipt_relay.hpp"

#include "wire/control_tree_generated.h"

namespace banyan {

ReceiptRelay::ReceiptRelay(Mesh& mesh, const LogPosition& handled_position, Handler handler)
    : mesh_(mesh) {
  mesh.get_dispatcher().add_handler<wire::ReceiptRequestT>(
      [this, &handled_position](const Sender& sender, const wire::ReceiptRequestT& request) {
        if (mesh_.is_root() || sender.view_epoch != mesh_.get_view().epoch) return;
        const IndexSet nodes = IndexSet::from_wire(request.nodes);
        request_receipts(nodes);
        if (!nodes.contains(mesh_.get_self())) return;
        receipts_[handled_position].insert(mesh_.get_self());
        nodes.size() == 1 ? send_receipts() : schedule_receipts();
      });
  mesh.get_dispatcher().add_handler<wire::ReceiptsT>(
      [this, handler = std::move(handler)](const Sender&, const wire::ReceiptsT& message) {
        for (const wire::Receipt& receipt : message.receipts) {
          const LogPosition position{receipt.term(), receipt.sequence()};
          const IndexRange nodes{
              receipt.first_node(),
              std::min(receipt.end_node(), mesh_.get_node_table().get_node_count())};
          if (nodes.first >= nodes.end) continue;
          mesh_.is_root() ? handler(position, nodes) : receipts_[position].insert(nodes);
        }
        if (!mesh_.is_root()) schedule_receipts();
      });
}

// Each child gets only its subtree's part of `nodes`.
void ReceiptRelay::request_receipts(const IndexSet& nodes) {
  for (const NodeIndex child : mesh_.get_control_children(nodes)) {
    const IndexSet subtree(mesh_.get_control_tree().get_subtree(child));
    mesh_.send_frame(child, Channel::kControl,
                     make_frame(wire::ReceiptRequestT{.nodes = (subtree & nodes).to_wire()}));
  }
}

void ReceiptRelay::schedule_receipts() {
  constexpr std::chrono::milliseconds kMergeDelay{10};
  timer_.start_unless_pending(kMergeDelay, [this] { send_receipts(); });
}

void ReceiptRelay::send_receipts() {
  timer_.cancel();
  wire::ReceiptsT message;
  for (const auto& [position, nodes] : std::exchange(receipts_, {})) {
    for (const IndexRange range : nodes.get_ranges()) {
      message.receipts.emplace_back(position.sequence, position.term, range.first, range.end);
    }
  }
  mesh_.send_frame(mesh_.get_control_parent(), Channel::kControl, make_frame(message));
}

}  // namespace banyan
