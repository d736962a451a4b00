// Tells the root, when it asks, the last announcement that each node has handled.
//
//   down  ReceiptRequest  behind the announcements, to their recipients only
//   up    Receipts        merged for a short time at each hop, which waits for no node
//
// A receipt is true in any view. The root asks again after a view change, which may lose both.
#pragma once

#include <map>

#include "core/control/log_position.hpp"
#include "core/mesh/mesh.hpp"

namespace banyan {

class ReceiptRelay {
 public:
  // Runs on the root. `nodes` are in the node table.
  using Handler = std::function<void(LogPosition, IndexRange nodes)>;

  // On a node, `handled_position` is what it reports. It must outlive this object.
  ReceiptRelay(Mesh& mesh, const LogPosition& handled_position, Handler handler);

  void request_receipts(const IndexSet& nodes);

 private:
  void schedule_receipts();
  void send_receipts();

  Mesh& mesh_;
  std::map<LogPosition, IndexSet> receipts_;
  Timer timer_{mesh_.get_scheduler()};
};

}  // namespace banyan
