// The root's decisions, sent down the control tree.
//
// Every live recipient handles each announcement exactly once, in the root's order. The root keeps
// a log: it sends it again after a view change, and trims it once a checkpoint vote shows that
// every node has the entries. In a resident tree each node also logs what it has handled, for a new
// root.
#pragma once

#include <deque>

#include "core/mesh/mesh.hpp"
#include "core/tree/reducer.hpp"
#include "wire/control_tree_generated.h"

namespace banyan {

class Announcer {
 public:
  struct LogEntry {
    uint64_t sequence;
    IndexSet recipients;
    Frame envelope;
  };

  Announcer(Mesh& mesh, Reducer& reducer);

  // Root only.
  void announce_frame(const IndexSet& recipients, const Frame& frame);
  // On a new root, before any announcement: continues the log of the previous roots.
  void adopt_log(std::deque<LogEntry> log);

  // On nodes: handlers of announcements.
  Dispatcher<>& get_dispatcher() { return dispatcher_; }
  // On nodes: handlers of announcements that this node only relays. They may run repeatedly.
  Dispatcher<>& get_relay_dispatcher() { return relay_dispatcher_; }
  size_t get_log_length() const { return log_.size(); }
  const std::deque<LogEntry>& get_log() const { return log_; }
  // On nodes: whether the root of the current view is known to have adopted the log.
  bool is_log_adopted() const { return announcing_term_ == mesh_.get_view().get_term(); }

 private:
  void handle_announcement(const wire::AnnouncementT& announcement, const Frame& envelope);
  void trim_log(uint64_t stable_sequence);
  void start_checkpoint();
  void start_checkpoint_if_due();
  void append_entry(const IndexSet& recipients, const Frame& frame);
  void forward_envelope(const IndexSet& recipients, const Frame& envelope);

  Mesh& mesh_;
  Dispatcher<> dispatcher_;
  Dispatcher<> relay_dispatcher_;
  uint64_t last_sequence_ = 0;  // the last one announced (root) or handled (node)
  uint64_t checkpoint_sequence_ = 0;
  uint64_t stable_sequence_ = 0;
  Term announcing_term_ = 0;
  std::deque<LogEntry> log_;
  size_t bytes_since_checkpoint_ = 0;
};

}  // namespace banyan
