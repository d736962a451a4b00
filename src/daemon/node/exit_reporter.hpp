// A firewall refuses connections as a crashed daemon's port does. So only an exit report shows that
// the ranks of a node on another machine have ended before its lease.
//
// The watchdog sends it to the root. The root of a resident tree may have failed with the node, so
// a second node gets it too, and repeats it to each root.
#pragma once

#include "core/control/control_tree.hpp"
#include "net/tcp/network.hpp"
#include "os/watchdog/watchdog.hpp"

namespace banyan {

// If so, no network lies between their processes.
bool have_same_addresses(const Mesh& mesh, NodeIndex first_node, NodeIndex second_node);

class ExitReporter {
 public:
  ExitReporter(ControlTree& tree, net::Network& network, os::Watchdog& watchdog);

 private:
  os::ExitMessage make_report(NodeIndex receiver) const;
  void update_reports();
  void forward_report(NodeIndex exited_node);

  ControlTree& tree_;
  net::Network& network_;
  os::Watchdog& watchdog_;
  IndexSet exited_nodes_;  // whose reports this node has received
};

}  // namespace banyan
