# A run writes new inodes

**Problem.** Successive runs shared inodes and names. A killed run's blocked write reached the rerun's file, old `.retryN` files looked like the rerun's, a rerun of
one member erased a log of all, and an evicted descriptor was reopened at a path that had been renamed.

**Invariant.** A node writes only an inode that its run has created, and a run removes only what belongs to it alone.

- Unlinking before creating is not enough. Two names for one file (`log.%t` and `./log.%t`, or a shared log on many nodes) leave the first opener with an unlinked
  inode, and lose its output silently. All files are open before any rank starts, so each writer checks once, at its first write, and reopens the path.
- Only the first node replaces a shared log. The others still truncate, because the path may be on their local disks.
- The launcher cannot reopen its own stdout, so a pattern that matches one of its open files keeps its inodes.
- Files that the launcher writes are still truncated: its process outlives its writes, and `tail -f` keeps working.
- A symbolic link's target may be anybody's, so it is truncated in place, under `InodeLock`.
- For evicted descriptors, a search of the directory misses a renamed directory, file handles need a capability, and descriptors in flight in a socket count against
  the same limit. A thread with a private descriptor table holds an `O_PATH` reference instead (`FilePin`).

**Remaining.** An `unlink` that blocks beyond the end of its run can remove a rerun's file after that file's first write. The window is one system call, as it was for `ftruncate`.
