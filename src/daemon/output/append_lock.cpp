#include "daemon/output/append_lock.hpp"

#include <fcntl.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdint>
#include <thread>

namespace banyan {
namespace {

using std::chrono::microseconds;

// A node that is paused for this long is dead.
constexpr std::chrono::seconds kStaleTimeout{10};
// An NFSv4 server frees a dead client's lock when its lease ends, by default after 90 s.
constexpr std::chrono::seconds kNfsStaleTimeout{200};
// The delays double.
constexpr microseconds kFirstRetryDelay{100};
constexpr microseconds kMaxRetryDelay{200'000};

// Returns false only if another process holds the lock.
bool try_change_lock(int descriptor, int16_t type) {
  const flock request{.l_type = type, .l_whence = SEEK_SET};
  return TEMP_FAILURE_RETRY(::fcntl(descriptor, F_OFD_SETLK, &request)) == 0 ||
         (errno != EAGAIN && errno != EACCES);
}

uint64_t read_current_size(int descriptor) {
  struct statx status {};
  ::statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_SIZE, &status);
  return status.stx_size;
}

bool is_on_nfs(int descriptor) {
  struct statfs status {};
  return ::fstatfs(descriptor, &status) == 0 && status.f_type == NFS_SUPER_MAGIC;
}

// Only the delays count, so a file server's outage and this process's own pause do not. On NFS
// every writer holds the lock, so a growing file restarts the timeout.
bool wait_for_lock(int descriptor, bool is_nfs) {
  const microseconds timeout = is_nfs ? kNfsStaleTimeout : kStaleTimeout;
  uint64_t previous_size = 0;
  microseconds stalled_time{};
  for (auto delay = kFirstRetryDelay; stalled_time < timeout;
       delay = std::min(2 * delay, kMaxRetryDelay)) {
    std::this_thread::sleep_for(delay);
    if (try_change_lock(descriptor, F_WRLCK)) return true;
    if (delay < kMaxRetryDelay) continue;
    const uint64_t size = is_nfs ? read_current_size(descriptor) : 0;
    stalled_time = size == previous_size ? stalled_time + delay : microseconds();
    previous_size = size;
  }
  return false;
}

}  // namespace

bool acquire_append_lock(int descriptor, bool& is_stale) {
  if (try_change_lock(descriptor, F_WRLCK)) {
    is_stale = false;
    return true;
  }
  if (is_on_nfs(descriptor)) return wait_for_lock(descriptor, /*is_nfs=*/true);
  is_stale = is_stale || !wait_for_lock(descriptor, /*is_nfs=*/false);
  return true;
}

void release_append_lock(int descriptor) { try_change_lock(descriptor, F_UNLCK); }

}  // namespace banyan
