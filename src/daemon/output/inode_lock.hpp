#pragma once

#include <sys/types.h>

#include <optional>
#include <utility>

namespace banyan {

using InodeId = std::pair<dev_t, ino_t>;

// nullopt unless `descriptor` is a regular file. Blocks.
std::optional<InodeId> find_inode_id(int descriptor);

// Mutual exclusion of this process's threads on one file. A blocked write cannot be cancelled, so a
// later job's truncation must wait for it.
class InodeLock {
 public:
  // Blocks. Locks nothing for nullopt.
  explicit InodeLock(std::optional<InodeId> inode_id);
  InodeLock(const InodeLock&) = delete;
  InodeLock& operator=(const InodeLock&) = delete;
  ~InodeLock();

 private:
  std::optional<InodeId> inode_id_;
};

}  // namespace banyan
