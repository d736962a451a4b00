// The root's state that outlives it: a map that a resident tree keeps in its replicated log.
//
// One batch is open at a time. The next one ends with the last value of each key that has changed
// meanwhile, so the updates of one task survive a root together or not at all. It is written at
// once only if something waits for it. Nodes store batches without reading them.
//
// A batch wakes every node, whatever its size. So after a commit that many jobs have shared, the
// next batch waits for more of them, for a multiple of that commit's duration (group commit).
//
// While the log is over twice the size of the records, each batch also repeats the oldest records,
// which frees its oldest stream (log_codec.hpp). In a tree that is not resident, only the root has
// the records.
#pragma once

#include <list>
#include <map>
#include <set>
#include <string>

#include "core/control/log_codec.hpp"
#include "core/control/log_collector.hpp"

namespace banyan {

// Counts one root's batches, from 1.
using BatchNumber = uint64_t;

// Every update is part of the next batch. This says what may cause that batch.
enum class Urgency : uint8_t {
  kAwaited,  // request_commit, or a short delay
  kTimely,   // only the delay
  kNone,     // only other updates
};

class RecordStore {
 public:
  struct LoggedValue {
    uint64_t stream_index;   // the first segment of the stream that has it
    const std::string* key;  // in records_
  };
  struct Record {
    Frame frame;
    // When the key was added, on this process's clock.
    TimePoint creation_time;
    std::optional<std::list<LoggedValue>::iterator> logged_value;  // none: `frame` is not encoded
    bool is_key_logged = false;
  };

  // The log may exceed twice the size of the records by this much.
  static constexpr size_t kLogSlackBytes = size_t{1} << 20;

  explicit RecordStore(Mesh& mesh);

  // All but get_log are root only.
  void set_record(const std::string& key, const Frame& frame, Urgency urgency = Urgency::kAwaited);
  void erase_record(const std::string& key, Urgency urgency = Urgency::kAwaited);
  const Frame* find_record(const std::string& key) const;
  // The time since `key`, which must exist, was added.
  Duration get_age(const std::string& key) const {
    return mesh_.get_scheduler().get_time() - records_.at(key).creation_time;
  }
  const std::map<std::string, Record>& get_records() const { return records_; }
  size_t get_record_bytes() const { return record_bytes_; }

  // Returns the batch whose commit covers the updates so far.
  BatchNumber request_commit();
  // Returns a batch that is written after this call.
  BatchNumber request_batch();
  // For the group commit: `count` further parties wait for the updates so far.
  void add_waiters(uint32_t count);
  // The next batch does not wait for further updates.
  void hurry_batch();
  bool is_committed(BatchNumber batch) const { return batch <= committed_batch_; }
  void set_commit_handler(std::function<void()> handler) { commit_handler_ = std::move(handler); }
  // Bulk updates must wait, so that the next batch does not delay the deaths in it.
  bool is_backlog_full() const;

  // On a new root, before the first frame is delivered: loads the records of the previous roots.
  void restore_records(std::function<void()> on_restored);
  LogReplicator& get_replicator() { return replicator_; }
  const SegmentLog& get_log() const { return replicator_.get_log(); }

 private:
  void handle_view_change(const IndexSet& newly_dead_nodes);
  void remove_value(const std::string& key, Record& record);
  void mark_logged(const std::string& key, Record& record);
  void mark_changed(const std::string& key, size_t size_bytes, Urgency urgency);
  void schedule_batch();
  void encode_changes(bool ends_batch);
  void write_batch();
  void repeat_oldest_records();
  void handle_commit();
  void replay_batch(const Bytes& content, TimePoint write_time);

  Mesh& mesh_;
  LogReplicator replicator_;
  LogCollector collector_;
  std::map<std::string, Record> records_;
  std::list<LoggedValue> logged_values_;  // in the log's order
  size_t record_bytes_ = 0;
  // The first segment and uncompressed size of each stream in the snapshot.
  std::deque<std::pair<uint64_t, size_t>> stream_sizes_;
  size_t log_bytes_ = 0;

  // These six describe the next batch: its encoded part, and the changes since.
  LogEncoder encoder_;
  std::set<std::string> changed_keys_;
  size_t changed_bytes_ = 0;
  uint32_t waiter_count_ = 0;
  bool is_batch_due_ = false;
  TimePoint earliest_batch_time_;

  // Of the open batch.
  TimePoint write_time_;
  uint32_t pacing_factor_ = 0;

  size_t max_backlog_bytes_ = 0;
  bool is_restoring_ = false;
  BatchNumber written_batch_ = 0;
  BatchNumber awaited_batch_ = 0;  // the last one with a change that request_commit waits for
  BatchNumber committed_batch_ = 0;
  std::function<void()> commit_handler_;
  Timer batch_timer_{mesh_.get_scheduler()};
  Timer delay_timer_{mesh_.get_scheduler()};
};

}  // namespace banyan
