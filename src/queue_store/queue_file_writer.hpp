// Writes a root's updates to the queue store, in the root or in any other process.
//
// An update succeeds only if, after its sync, the store's path names the file that has it, and no
// other tree has claimed the queue. After any failure the writer abandons its files, and the next
// snapshot creates new ones.
#pragma once

#include "queue_store/queue_directory.hpp"

namespace banyan {

class QueueFileWriter {
 public:
  // On the host that has created the store, whatever is at its path is the store, such as a
  // restored backup. Elsewhere the path may name a copy, so the first write needs the update's
  // store_identity.
  enum class Location : uint8_t { kStoreHost, kAnyHost };

  QueueFileWriter(QueueOwner owner, ByteSpan tree_key, Location location);

  // Blocks on the file system. After a failure, the next update must be a snapshot.
  QueueWriteResult write_update(const std::string& tree_path, const QueueUpdate& update);

 private:
  struct File {
    std::string name;
    FileVersion version;
  };

  // Returns the store's identity.
  uint64_t verify_store(const std::string& tree_path, const QueueUpdate& update);
  void write_files(const std::string& directory, const QueueUpdate& update);
  void append_results(const std::string& directory, const QueueUpdate& update);
  void create_results_file(const std::string& directory, uint64_t file_number,
                           std::string_view records);
  void recover_results(const std::string& directory, const QueueUpdate& update);

  QueueOwner owner_;
  std::string key_text_;  // as in the tree file
  bool is_path_trusted_;
  uint64_t verified_identity_ = 0;
  uint64_t file_number_ = 0;
  std::optional<File> jobs_file_;
  std::optional<File> results_file_;
  std::string last_results_name_;  // also after a failure
};

}  // namespace banyan
