// Brings the replicated log (log_replicator.hpp) to a new root.
//
// A node sends its log up the control tree, then a LogEnd, and repeats both after a view change
// until the new root has written its log. A relay forwards each entry once per view.
//
// The root adopts the longest log of the highest term. It waits for more than half of the nodes
// that were live when that log was written. They meet the quorum of every batch that was committed
// then or later, so the adopted log has every committed entry. Only a LogEnd raises that term:
// the entries that precede it may be a prefix that lacks committed ones.
#pragma once

#include <map>
#include <set>

#include "core/collectives/announcer.hpp"

namespace banyan {

class LogCollector {
 public:
  // `nodes` have sent their logs.
  using Completion = std::function<void(const IndexSet& nodes)>;

  LogCollector(Mesh& mesh, Announcer& announcer);

  // On a new root. `on_adopted` runs once the Announcer has adopted the log.
  void collect_logs(Completion on_adopted) { on_adopted_ = std::move(on_adopted); }

 private:
  void send_log();
  void add_entry(Term log_term, const Frame& frame);
  void end_log(const wire::LogEndT& end);
  void adopt_log_if_complete();

  Mesh& mesh_;
  Announcer& announcer_;
  Timer view_timer_;
  // On nodes, in the current view; by log term.
  std::set<std::pair<Term, LogPosition>> forwarded_entries_;
  Completion on_adopted_;
  IndexSet collected_nodes_;
  // The greatest log_term and dead_node_count of a LogEnd.
  std::pair<Term, uint32_t> newest_log_;
  std::map<Term, std::map<LogPosition, LogEntry>> merged_logs_;
};

}  // namespace banyan
