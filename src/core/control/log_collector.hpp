// Brings the replicated log to a new root.
//
// The nodes' summaries arrive merged (log_replicator.hpp). A log may be adopted once it is at least
// as new as those of more than half of the nodes that were live when it was written. They meet the
// quorum of every batch that was committed then or later, so it has every committed batch.
//
// The root reads the log one page at a time from one of its holders. If nothing arrives, it changes
// to the first other holder of such a log that answers.
#pragma once

#include <map>

#include "core/control/log_replicator.hpp"

namespace banyan {

class LogCollector {
 public:
  // `segments` are the snapshot of the adopted log.
  using Completion = std::function<void(const std::vector<LogSegment>& segments)>;

  LogCollector(Mesh& mesh, LogReplicator& replicator);

  // On a new root, before the first frame is delivered.
  void collect_log(Completion on_collected);

 private:
  // The live holders of each log that may be adopted.
  std::map<LogSummary, IndexSet> find_adoptable_logs() const;
  void start_reading();
  void request_page(NodeIndex node, const LogSummary& summary, uint32_t page_bytes);
  void start_request_timer();
  void request_other_nodes();
  void handle_segment(NodeIndex sender, LogSegment segment);
  void handle_page_end(NodeIndex sender, uint64_t next_index);
  void finish_collection(const std::vector<LogSegment>& segments);
  void send_page(const wire::LogPageRequest& request);

  Mesh& mesh_;
  LogReplicator& replicator_;
  Completion on_collected_;
  std::map<LogSummary, IndexSet> holders_;
  std::map<LogSummary, std::vector<LogSegment>> received_segments_;
  std::map<NodeIndex, LogSummary> requested_nodes_;  // since the last page, with their logs
  Timer request_timer_{mesh_.get_scheduler()};
};

}  // namespace banyan
