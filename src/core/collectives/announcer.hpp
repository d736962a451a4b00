// The root's decisions, sent down the control tree.
//
// Every live recipient handles each announcement exactly once, in the root's order. The root keeps
// what it has sent: it sends that again after a view change, and trims it once a checkpoint vote
// shows that every node has handled it.
//
// In a resident tree a durable announcement is sent only once the LogReplicator has committed it.
// If any node handles it, even one that is then lost with the root, every surviving recipient does.
#pragma once

#include "core/collectives/log_replicator.hpp"
#include "core/collectives/reducer.hpp"

namespace banyan {

// A transient announcement needs no commit. If the root is lost, any recipient may miss it.
enum class Durability : uint8_t { kDurable, kTransient };

class Announcer {
 public:
  Announcer(Mesh& mesh, Reducer& reducer);

  // Root only.
  void announce_frame(const IndexSet& recipients, const Frame& frame,
                      Durability durability = Durability::kDurable);
  // Root only: runs `task`, possibly inline, once the durable announcements so far are committed.
  // Tasks run in order.
  void run_after_commit(std::function<void()> task);
  // Root only: the same, but a quorum must also have followed this root after the call. No other
  // root had then decided anything, so `task` may report what this root's state lacks.
  void run_after_quorum(std::function<void()> task);
  // On a new root, before any announcement: commits and sends the log of the previous roots.
  void adopt_log(Log log);

  // On nodes: handlers of announcements.
  Dispatcher<>& get_dispatcher() { return dispatcher_; }
  // On nodes: handlers of announcements that this node only relays. They may run repeatedly.
  Dispatcher<>& get_relay_dispatcher() { return relay_dispatcher_; }
  size_t get_log_length() const { return sent_entries_.size(); }
  // Root only: the announcements that some node may not have handled.
  size_t get_backlog_length() const { return sent_entries_.size() + held_entries_.size(); }
  // Root only: the encoded size of the durable ones among them.
  size_t get_backlog_bytes() const { return backlog_bytes_; }
  const LogReplicator& get_replicator() const { return replicator_; }

 private:
  void handle_announcement(const wire::AnnouncementT& announcement, const Frame& envelope);
  void start_checkpoint();
  void start_checkpoint_if_due();
  void append_entry(const IndexSet& recipients, const Frame& frame, Durability durability);
  // Holds `entry` while it needs a commit or shares a recipient with a held entry.
  void send_or_hold_entry(LogEntry entry, Durability durability);
  void release_held_entries();
  void run_held_tasks();
  void forward_envelope(const IndexSet& recipients, const Frame& envelope);

  Mesh& mesh_;
  LogReplicator replicator_;
  Dispatcher<> dispatcher_;
  Dispatcher<> relay_dispatcher_;
  LogPosition last_position_;  // the last one announced (root) or handled (node)
  LogPosition checkpoint_position_;
  bool is_checkpoint_open_ = false;
  Log sent_entries_;
  std::vector<std::pair<LogEntry, Durability>> held_entries_;
  IndexSet held_recipients_;
  LogPosition last_durable_position_;
  std::deque<std::pair<LogPosition, std::function<void()>>> held_tasks_;
  size_t bytes_since_checkpoint_ = 0;
  size_t backlog_bytes_ = 0;
  size_t checkpoint_backlog_bytes_ = 0;  // the part that the open checkpoint will trim
};

}  // namespace banyan
