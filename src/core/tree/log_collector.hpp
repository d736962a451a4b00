// Brings the nodes' logs of announcements to a new root.
//
// A node sends its log up the control tree, then a LogEnd, and repeats both after a view change
// until the new root announces something. A relay forwards each announcement once per view. The
// root waits for every live node, so an announcement that any survivor has handled is in the merged
// log, and one that is missing from it will never be handled by a survivor.
#pragma once

#include <map>
#include <set>

#include "core/tree/announcer.hpp"

namespace banyan {

class LogCollector {
 public:
  LogCollector(Mesh& mesh, Announcer& announcer);

  // On a new root. `on_adopted` runs once the Announcer has adopted the merged log.
  void collect_logs(std::function<void()> on_adopted) { on_adopted_ = std::move(on_adopted); }

 private:
  void send_log();
  void add_entry(uint64_t sequence, const Frame& frame);
  void end_log(NodeIndex node);
  void adopt_log_if_complete();

  Mesh& mesh_;
  Announcer& announcer_;
  Timer view_timer_;
  std::set<uint64_t> forwarded_sequences_;  // on nodes, in the current view
  std::function<void()> on_adopted_;
  std::map<uint64_t, Announcer::LogEntry> merged_log_;
  IndexSet collected_nodes_;
};

}  // namespace banyan
