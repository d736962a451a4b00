// The write-ahead log of a resident tree: every node stores the root's durable announcements.
//
//   down  LogAppend..., LogBatchEnd  to all nodes; a view's first batch replaces the whole log
//   up    LogAcknowledgement         the nodes of a subtree that hold the batch
//
// A batch is committed once a quorum holds it, so a silent node delays nothing. One batch is open
// at a time, and the entries that arrive meanwhile share the next one.
#pragma once

#include "core/collectives/log_entry.hpp"
#include "core/mesh/mesh.hpp"

namespace banyan {

class LogReplicator {
 public:
  // `on_committed` runs on the root when get_committed_position may have advanced.
  LogReplicator(Mesh& mesh, std::function<void()> on_committed);

  // These five are root only.
  void append_entry(LogEntry entry);
  // On a new root, before append_entry: continues the log of the previous roots.
  void adopt_log(Log log);
  // Every live recipient has handled the entries up to `position`.
  void set_stable_position(LogPosition position);
  LogPosition get_committed_position() const { return committed_position_; }
  bool has_unsent_entries() const { return !staged_entries_.empty(); }

  const Log& get_log() const { return log_; }
  // Both describe the view in which this process last wrote its log.
  Term get_log_term() const { return log_term_; }
  uint32_t get_log_dead_node_count() const { return log_dead_node_count_; }

 private:
  void handle_view_change();
  void schedule_batch();
  void send_batch();
  void store_batch(const wire::LogBatchEnd& end);
  void add_holders(const IndexSet& nodes);
  void send_acknowledgement();
  void send_to_children(const Frame& frame);

  Mesh& mesh_;
  std::function<void()> on_committed_;
  Log log_;
  // The next batch: unsent on the root, and awaiting its LogBatchEnd on a node.
  Log staged_entries_;
  bool is_first_batch_of_view_ = false;
  Term log_term_ = 0;
  uint32_t log_dead_node_count_ = 0;
  uint64_t batch_number_ = 0;
  IndexSet holders_;                                // of that batch
  std::optional<LogPosition> open_batch_position_;  // of its last entry, until the commit
  LogPosition committed_position_;
  LogPosition stable_position_;
  Timer timer_;  // for the root's next batch or a node's next acknowledgement
};

}  // namespace banyan
