// Selects the process that writes the queue store: the root, or else a client that has offered to.
//
// A writer keeps the role until it fails, hangs or leaves. The next one begins with a snapshot
// under a higher file number, so a late write of its predecessor has no effect.
#pragma once

#include <map>

#include "core/control/control_tree.hpp"
#include "core/stored_queue/records.hpp"

namespace banyan {

class QueueWriterSet {
 public:
  // Writes and syncs. Never runs on_result inline. A blocked file system delays it without limit.
  using WriteFunction =
      std::function<void(QueueUpdate, std::function<void(const QueueWriteResult&)> on_result)>;
  using WriterId = uint64_t;
  enum class Outcome : uint8_t {
    kWritten,
    kNeedsSnapshot,  // another writer is ready for one
    kFailed,         // all writers have failed
  };
  using OutcomeHandler = std::function<void(Outcome)>;

  explicit QueueWriterSet(Scheduler& scheduler)
      : scheduler_(scheduler), timeout_timer_(scheduler) {}

  // on_superseded runs if another tree has claimed the queue. No write completes after that.
  void attach_tree(ControlTree& tree, std::function<void()> on_superseded);
  // Earlier writers are preferred. `name` is for messages.
  WriterId add_writer(std::string name, WriteFunction write_update);
  void remove_writer(WriterId id);
  // One update at a time. on_outcome may run inline.
  void write_update(QueueUpdate update, OutcomeHandler on_outcome);
  // Why the store lacks changes; empty while it works.
  std::string describe_failure() const;

 private:
  struct Writer {
    std::string name;
    WriteFunction write_update;
    std::string failure;  // of its last attempt, since the last success of any writer
    bool is_writing = false;
    bool was_tried = false;  // since the last Outcome::kFailed
  };

  std::optional<WriterId> find_ready_writer() const;
  void handle_result(WriterId id, const QueueWriteResult& result);
  void handle_timeout();
  // Ends the role of the current writer, and any update that it has.
  void replace_writer();
  void set_failure(Writer& writer, const std::string& failure);
  uint64_t load_store_identity() const;

  Scheduler& scheduler_;
  ControlTree* tree_ = nullptr;
  std::function<void()> on_superseded_;
  std::map<WriterId, Writer> writers_;
  WriterId next_id_ = 0;
  std::optional<WriterId> current_id_;
  WriterId last_id_ = 0;  // the writer of file_number_
  uint64_t file_number_ = 0;
  OutcomeHandler on_outcome_;   // of the current writer's update
  uint32_t timeout_count_ = 0;  // since the last success
  bool has_logged_failure_ = false;
  Timer timeout_timer_;
};

}  // namespace banyan
