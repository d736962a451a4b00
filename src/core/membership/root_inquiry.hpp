// How a node without a watcher learns that it has been declared dead, or that the root has crashed.
//
// The node connects to the root, which answers only a dead node. If the root's port refuses, the
// cause may be a packet filter on that one path, so the node asks another node, the witness, to
// connect too. The root is gone if it refuses both, or if the witness has exited as well.
#pragma once

#include <set>

#include "core/membership/dialer.hpp"

namespace banyan::membership {

class RootInquiry {
 public:
  explicit RootInquiry(const Context& context)
      : context_(context), dialer_(context), timer_(context.scheduler) {}

  void start(Duration delay);
  // A heartbeat has arrived.
  void cancel();
  void handle_witness_request(LinkId link);
  // Sends `frame` to the nodes that have asked this one to be their witness.
  void answer_witness_requests(const Frame& frame);

  void handle_connected(LinkId link);
  // Accepts any link. Returns true if the root is gone.
  [[nodiscard]] bool handle_closed(LinkId link, CloseReason reason);

 private:
  std::optional<NodeIndex> choose_witness() const;

  const Context& context_;
  Dialer dialer_;
  Timer timer_;
  std::optional<NodeIndex> witness_;
  std::set<LinkId> request_links_;
};

}  // namespace banyan::membership
