#include "daemon/output/inode_lock.hpp"

#include <sys/stat.h>

#include <condition_variable>
#include <mutex>
#include <set>

namespace banyan {
namespace {

struct LockTable {
  std::mutex mutex;
  std::condition_variable release_condition;
  std::set<InodeId> locked_inodes;
};

// Never destroyed, because threads may be blocked on it when the process exits.
LockTable& get_lock_table() {
  static auto* const table = new LockTable;
  return *table;
}

}  // namespace

std::optional<InodeId> find_inode_id(int descriptor) {
  struct stat status {};
  if (::fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode)) return std::nullopt;
  return InodeId{status.st_dev, status.st_ino};
}

InodeLock::InodeLock(std::optional<InodeId> inode_id) : inode_id_(std::move(inode_id)) {
  if (!inode_id_) return;
  LockTable& table = get_lock_table();
  std::unique_lock lock(table.mutex);
  while (!table.locked_inodes.insert(*inode_id_).second) table.release_condition.wait(lock);
}

InodeLock::~InodeLock() {
  if (!inode_id_) return;
  LockTable& table = get_lock_table();
  const std::scoped_lock lock(table.mutex);
  table.locked_inodes.erase(*inode_id_);
  table.release_condition.notify_all();
}

}  // namespace banyan
