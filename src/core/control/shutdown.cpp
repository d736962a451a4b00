#include "core/control/shutdown.hpp"

#include "core/heartbeat/timing.hpp"
#include "wire/control_tree_generated.h"

namespace banyan {
namespace {

constexpr std::chrono::seconds kChildTimeout{1};
// The order must reach the nodes below a paused child before they start an election.
constexpr Duration kBypassDelay = membership::kSuspicionTimeout;
static_assert(kBypassDelay + membership::kHeartbeatInterval < membership::kRootTimeout);

}  // namespace

Shutdown::Shutdown(Mesh& mesh, Callbacks callbacks)
    : mesh_(mesh), callbacks_(std::move(callbacks)), timeout_(mesh.get_scheduler()) {
  mesh.get_dispatcher().add_handler<wire::StopTree>(
      [this](const Sender&, const wire::StopTree&) { stop_subtree(); });
  mesh.get_dispatcher().add_handler<wire::SubtreeStopped>(
      [this](const Sender& sender, const wire::SubtreeStopped& report) {
        if (std::erase(running_children_, sender.node) == 0) return;
        has_timed_out_ |= report.has_timed_out();
        restrict_reconnects();
        if (running_children_.empty()) finish_shutdown();
      });
}

void Shutdown::stop_subtree() {
  if (std::exchange(is_stopping_, true)) return;
  callbacks_.on_stopping();
  running_children_ = mesh_.get_control_children(mesh_.get_all_nodes());
  restrict_reconnects();
  if (running_children_.empty()) {
    finish_shutdown();
    return;
  }
  for (const NodeIndex child : running_children_) {
    mesh_.send_frame(child, Channel::kControl, make_frame(wire::StopTreeT{}));
  }
  timeout_.start(kBypassDelay, [this] {
    timeout_.start(kChildTimeout - kBypassDelay, [this] { finish_shutdown(); });
    if (!mesh_.get_node_table().is_resident()) return;
    for (const NodeIndex child : running_children_) {
      for (const NodeIndex grandchild : mesh_.get_control_tree().get_children(child)) {
        mesh_.send_frame(grandchild, Channel::kControl, make_frame(wire::StopTreeT{}));
      }
    }
  });
}

void Shutdown::restrict_reconnects() {
  IndexSet peers;
  for (const NodeIndex child : running_children_) peers.insert(child);
  mesh_.restrict_reconnects(std::move(peers));
}

void Shutdown::finish_shutdown() {
  timeout_.cancel();
  has_timed_out_ |= !running_children_.empty();
  running_children_.clear();
  mesh_.flush_acknowledgements();
  if (!mesh_.is_root()) {
    mesh_.send_frame(mesh_.get_control_parent(), Channel::kControl,
                     make_frame(wire::SubtreeStoppedT{.has_timed_out = has_timed_out_}));
  }
  callbacks_.on_stopped();
}

}  // namespace banyan
