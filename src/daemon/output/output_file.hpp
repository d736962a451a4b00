// A file that the daemon writes. A run replaces an earlier run's file by a new inode, so that a
// write of that run which is still blocked cannot reach it. It truncates in place only a file that
// it cannot replace: a symbolic link's target, another user's file, or one in a read-only
// directory.
#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "daemon/output/inode_lock.hpp"
#include "os/io/file_descriptor.hpp"
#include "os/io/file_pin.hpp"
#include "os/watchdog/pipe_spool.hpp"

namespace banyan {

enum class OldContent : uint8_t { kKeep, kTruncate, kReplace };

// All functions block. The mutable members belong to the task that writes the file.
struct OutputFile {
  // Returns whether `path` existed. Once is_cancelled is set, the content stays, because it may be
  // a later run's. Throws std::system_error with `description`.
  bool open_file(OldContent old_content, const std::atomic<bool>& is_cancelled,
                 const std::string& description);
  // For one write. The descriptor is empty, and errno is set, after a failure.
  std::shared_ptr<const os::FileDescriptor> acquire_descriptor() const;
  // Before a rank can write to `pipe`, the only source of this file. Sets `spool` if it can.
  void create_spool(int pipe) const;
  // Whether each acquire_descriptor opens the file.
  bool is_closed() const { return !descriptor && cached_descriptor.expired(); }

  std::string path;
  int file_mode_mask = -1;
  bool is_shared = false;                // by all ranks of the job
  uint64_t max_size_bytes = UINT64_MAX;  // of what a rank adds to its own file
  bool may_be_truncated = false;         // in place, by a rerun
  mutable std::shared_ptr<os::PipeSpool> spool;
  mutable os::FileDescriptor descriptor;  // empty: see cached_descriptor
  mutable std::optional<InodeId> inode_id;
  mutable bool has_stale_lock = false;
  mutable bool has_been_acquired = false;
  // Once this has expired, the file is opened through `pin`.
  std::weak_ptr<const os::FileDescriptor> cached_descriptor;
  std::unique_ptr<os::FilePin> pin;
};

// Removes the regular files that retries of an earlier run have written for `path`. An attempt may
// have had none, so the search passes gaps up to max_retry_count. `path` ends with child_suffix,
// which follows a retry's own.
void remove_retry_files(const std::string& path, const std::string& child_suffix,
                        uint32_t max_retry_count, const std::atomic<bool>& is_cancelled);

}  // namespace banyan
