// The root's decisions, sent down the control tree along the paths to their recipients.
//
// Every live recipient handles each announcement exactly once, in the root's order. The root keeps
// an announcement until its recipients have sent receipts (receipt_relay.hpp), and after a view
// change sends it again to those that have not. A silent node so holds only its own announcements.
//
// A view restarts that delivery, and views are frequent just after a mass failure. So deaths and
// failed fences also travel with the heartbeats, together with the announcements that precede them.
//
// In a resident tree a durable announcement is a record for that long, and is sent once the record
// is committed. If any node handles it, even one that is then lost with the root, every surviving
// recipient does.
#pragma once

#include "core/control/receipt_relay.hpp"
#include "core/control/record_store.hpp"

namespace banyan {

enum class Durability : uint8_t {
  kDurable,
  // Like kDurable, but its batch may wait for those of other jobs (record_store.hpp).
  kDurableInGroupCommit,
  // Needs no commit. If the root is lost, any recipient may miss it.
  kTransient,
  // Like kTransient, but a recipient that misses it handles no later durable announcement of that
  // root either.
  kDurableWithNextCommit,
};

class Announcer {
 public:
  Announcer(Mesh& mesh, RecordStore& records);

  // Root only.
  void announce_frame(const IndexSet& recipients, const Frame& frame,
                      Durability durability = Durability::kDurable);
  // Root only: a transient announcement whose receipts are requested at once. Unlike a vote, those
  // wait for no silent node outside their path. Returns the argument for have_nodes_handled.
  LogPosition announce_with_receipts(const IndexSet& recipients, const Frame& frame);
  // Root only: the heartbeats also carry the announcement that was just made, until its receipts.
  void expedite_last_announcement();
  // Root only: whether the receipts of all `nodes` show the announcement at `position`.
  bool have_nodes_handled(const IndexSet& nodes, LogPosition position) const;
  // Root only: later announcements to `nodes` wait until the records' updates so far are committed.
  void hold_until_commit(const IndexSet& nodes);
  // Root only: runs `task`, possibly inline, once the updates of the records so far are committed
  // and the durable announcements so far are sent. Tasks run in order.
  void run_after_commit(std::function<void()> task);
  // Root only: the same, but a quorum must also have followed this root after the call. No other
  // root had then decided anything, so `task` may report what this root's state lacks.
  void run_after_quorum(std::function<void()> task);
  // On a new root, once it has the records and before any announcement: repeats the durable
  // announcements of the previous roots.
  void restore_announcements();

  // Root only, in a tree that is not resident: `observer` sees each announcement as it is sent.
  using Observer =
      std::function<void(const Frame& frame, const IndexSet& recipients, const Frame& envelope)>;
  void set_observer(Observer observer) { observer_ = std::move(observer); }
  // On nodes: handles an envelope that has not come along the control tree, if it is for this node
  // and follows the last one that this node has handled.
  void deliver_if_next(const Frame& envelope);

  // On nodes: handlers of announcements.
  Dispatcher<>& get_dispatcher() { return dispatcher_; }
  // On nodes: handlers of announcements that this node only relays. They may run repeatedly.
  Dispatcher<>& get_relay_dispatcher() { return relay_dispatcher_; }
  // Root only: the announcements that some recipient may not have handled.
  size_t get_pending_count() const { return sent_entries_.size() + held_entries_.size(); }
  void add_waiters(uint32_t count) { records_.add_waiters(count); }
  bool is_backlog_full() const { return records_.is_backlog_full(); }

 private:
  struct Entry {
    LogPosition position;
    IndexSet recipients;
    std::optional<Frame> envelope;  // none for hold_until_commit
    bool has_record = false;
    bool needs_receipts = false;
    bool is_urgent = false;
    BatchNumber required_batch = 0;
    NodeIndex first_pending_node = 0;  // no lower recipient lacks the entry
  };

  void handle_announcement(const wire::AnnouncementT& announcement, const Frame& envelope);
  void dispatch_announcement(const wire::AnnouncementT& announcement, const Frame& envelope);
  // Holds `entry` while it needs a commit or shares a recipient with a held entry.
  void send_or_hold_entry(Entry entry);
  void release_held_entries();
  void run_held_tasks();
  void record_transmission(const IndexSet& recipients, const Frame& envelope);
  void request_receipts();
  void handle_receipt(LogPosition position, IndexRange nodes);
  std::optional<NodeIndex> find_pending_node(const Entry& entry, NodeIndex first_node) const;
  void erase_handled_entries();
  IndexSet list_pending_nodes(const Entry& entry) const;
  void resend_entries();
  void schedule_batch();
  void send_batch();
  void handle_batch(const wire::AnnouncementBatch& batch, Bytes envelopes);
  void forward_envelope(const IndexSet& recipients, const Frame& envelope);

  Mesh& mesh_;
  RecordStore& records_;
  Dispatcher<> dispatcher_;
  Dispatcher<> relay_dispatcher_;
  LogPosition last_position_;  // the last one announced (root) or handled (node)
  ReceiptRelay receipts_;

  // The rest is root only.
  Observer observer_;
  std::vector<Entry> sent_entries_;
  std::vector<Entry> held_entries_;
  IndexSet held_recipients_;
  // A node that has handled an announcement of this term ignores those of earlier terms, so none is
  // sent before the commit that settles which of those exist.
  BatchNumber first_batch_ = 0;
  std::vector<LogPosition> handled_positions_;  // by node
  std::deque<std::pair<BatchNumber, std::function<void()>>> held_tasks_;
  // Of the announcements that were sent after the last ReceiptRequest.
  IndexSet unrequested_nodes_;
  size_t unrequested_bytes_ = 0;
  Timer request_timer_{mesh_.get_scheduler()};
  Timer erase_timer_{mesh_.get_scheduler()};
  // The heartbeats carry entries, or lack an urgent one that did not fit.
  enum class BatchState : uint8_t { kNone, kComplete, kPartial } batch_state_ = BatchState::kNone;
  Timer batch_timer_{mesh_.get_scheduler()};
};

}  // namespace banyan
