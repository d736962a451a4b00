// The lock under which nodes append to a shared file. NFS has no atomic append, but a client
// refreshes the file's size when it takes a lock, and writes its data back before it releases it.
// Other file systems append atomically.
#pragma once

namespace banyan {

// Blocks, and returns whether the caller may append. A frozen node keeps its lock, so the lock is
// stale after a timeout. Except on NFS, the caller may then append without
// it. is_stale carries that finding to the next call, which does not wait again.
bool acquire_append_lock(int descriptor, bool& is_stale);
void release_append_lock(int descriptor);

}  // namespace banyan
