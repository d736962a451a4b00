// The root's decisions, sent down the control tree.
//
// Every live recipient handles each announcement exactly once, in the root's order. Only the root
// keeps announcements: it sends them again after a view change, and trims them once a checkpoint
// vote shows that every node has them.
#pragma once

#include <deque>

#include "core/mesh/mesh.hpp"
#include "core/tree/reducer.hpp"

namespace banyan {

class Announcer {
 public:
  Announcer(Mesh& mesh, Reducer& reducer);

  // Root only.
  void announce_frame(const IndexSet& recipients, const Frame& frame);

  // On nodes: handlers of announcements.
  Dispatcher<>& get_dispatcher() { return dispatcher_; }
  // On nodes: handlers of announcements that this node only relays. They may run repeatedly.
  Dispatcher<>& get_relay_dispatcher() { return relay_dispatcher_; }
  size_t get_log_length() const { return log_.size(); }

 private:
  struct LogEntry {
    uint64_t sequence;
    IndexSet recipients;
    Frame envelope;
  };

  void start_checkpoint_if_due();
  void append_entry(const IndexSet& recipients, const Frame& frame);
  void forward_envelope(const IndexSet& recipients, const Frame& envelope);

  Mesh& mesh_;
  Dispatcher<> dispatcher_;
  Dispatcher<> relay_dispatcher_;
  uint64_t last_sequence_ = 0;  // the last one announced (root) or handled (node)
  uint64_t checkpoint_sequence_ = 0;
  std::deque<LogEntry> log_;
  size_t bytes_since_checkpoint_ = 0;
};

}  // namespace banyan
