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
#include "queue_store/store_file.hpp"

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
  bool is_owned_by(const QueueOwner& owner, bool may_be_superseded = false) const;
  void check_owner(const QueueOwner& owner) const;
  // Whether a later generation has claimed or resumed the owner's queue.
  bool is_superseded(const QueueOwner& owner) const;
  // As QueueWriteResult.store_identity.
  uint64_t compute_identity(const QueueOwner& owner) const;
  // Whether this is the store that the tree of `owner` writes, and not a copy. nullopt if it has no
  // record of that, as one of release 0.4.0.
  std::optional<bool> is_original(const QueueOwner& owner) const;
  // Whether `original` is another directory, in which the owner's queue has changed since the copy.
  bool is_outdated_copy_of(const QueueDirectory& original, const QueueOwner& owner) const;
  std::string read_tree_file(const QueueOwner& owner) const;
  // Whether `banyan stop` has seen the owner end.
  bool is_stopped(const QueueOwner& owner) const;
  StoredQueue read_queue(const QueueOwner& owner) const;
  // Also those that the tree has forgotten.
  StoredOutcomes find_outcomes(const std::set<JobId>& job_ids) const;

  // The first generation creates the directory. Only one caller per generation succeeds.
  void add_owner(const QueueOwner& owner, const std::string& tree_file) const;
  // Supersedes `owner` with a generation that repeats its tree file, unless `owner` is such a
  // claim. No write of that tree succeeds afterwards. Returns the claim.
  QueueOwner claim_queue(const QueueOwner& owner) const;
  // For a running tree: adds its deleted file again, unless another queue or a later generation has
  // the directory.
  void restore_owner(const QueueOwner& owner, const std::string& tree_file) const;
  void add_stop(const QueueOwner& owner, bool keeps_queue) const;
  // Replaces the tree files of `owner` and of the earlier generations with convert(tree_file).
  void rewrite_tree_files(const QueueOwner& owner,
                          const std::function<std::string(const std::string&)>& convert) const;
  // For the final snapshot of a root of release 0.4.0 that cannot store it.
  void add_final_jobs(const QueueOwner& owner, uint32_t term, std::string_view records) const;

  std::string get_tree_path(uint32_t generation) const;

 private:
  std::string get_stop_path(uint32_t generation) const;
  // The owner's generation, or the previous one if the owner is a claim.
  uint32_t find_tree_generation(const QueueOwner& owner) const;
  void record_identity(const QueueOwner& owner) const;
  void create_directory() const;
  void write_tree_file(const QueueOwner& owner, const std::string& tree_file,
                       IfExists if_exists) const;
  void remove_temporary_files() const;

  std::string path_;
};

}  // namespace banyan
