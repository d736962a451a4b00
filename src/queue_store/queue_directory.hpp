// The directory FILE.queue, in which a resident tree's detached jobs outlive it
// (docs/queue-store.md).
//
// Each file has one writer, so a replaced root or a partitioned tree cannot damage its successor's.
// The functions block on the file system, and throw as those of store_file.hpp do.
#pragma once

#include <compare>
#include <set>

#include "core/stored_queue/records.hpp"
#include "core/stored_queue/stored_queue.hpp"

namespace banyan {

// The tree that owns a queue. Each resume begins the next generation.
struct QueueOwner {
  uint64_t queue_id = 0;
  uint32_t generation = 0;
};

class QueueDirectory {
 public:
  explicit QueueDirectory(const std::string& tree_path) : path_(tree_path + ".queue") {}

  const std::string& get_path() const { return path_; }
  bool exists() const;
  // Throws unless it is a directory of this user that others cannot access.
  void check_access() const;
  // Whether it has an entry that the store would not have created.
  bool has_foreign_entries() const;

  QueueOwner find_owner() const;
  bool is_owned_by(const QueueOwner& owner) const;
  // Whether a later generation has resumed the owner's queue.
  bool is_superseded(const QueueOwner& owner) const;
  std::string read_tree_file(const QueueOwner& owner) const;
  // Whether `banyan stop` has seen the owner end.
  bool is_stopped(const QueueOwner& owner) const;
  StoredQueue read_queue(const QueueOwner& owner) const;
  // Also those that the tree has forgotten.
  StoredOutcomes find_outcomes(const std::set<JobId>& job_ids) const;

  // Creates the directory if needed. Only one caller per generation succeeds.
  void add_owner(const QueueOwner& owner, const std::string& tree_file) const;
  void add_stop(const QueueOwner& owner, bool keeps_queue) const;
  // For jobs that the root of `term` has confirmed at last_order, and has not stored.
  void add_submission(const QueueOwner& owner, uint32_t term, uint64_t last_order,
                      uint64_t submission_id, std::string_view records) const;
  // For the final snapshot of a root that cannot store it.
  void add_final_jobs(const QueueOwner& owner, uint32_t term, std::string_view records) const;

 private:
  friend class QueueFileWriter;

  std::string get_tree_path(uint32_t generation) const;
  std::string get_stop_path(uint32_t generation) const;
  void check_owner(const QueueOwner& owner) const;

  std::string path_;
};

// The files of one root.
class QueueFileWriter {
 public:
  QueueFileWriter(QueueOwner owner, uint32_t term) : owner_(owner), term_(term) {}

  // After a failure, the next update must be a snapshot.
  void write_update(const QueueDirectory& directory, const QueueUpdate& update);

 private:
  void append_results(const std::string& path, const QueueUpdate& update);
  void remove_obsolete_files(const QueueDirectory& directory) const;

  QueueOwner owner_;
  uint32_t term_;
  size_t jobs_size_bytes_ = 0;
  size_t results_size_bytes_ = 0;  // 0: there is no such file yet
};

}  // namespace banyan
