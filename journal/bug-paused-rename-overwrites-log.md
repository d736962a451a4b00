# A replaced root's rename overwrote `FILE.log.1`

- **Found** by the developer of [the earlier fix](bug-replaced-root-rotates-log.md). With the root held at `rename`, the queued jobs lost their events.
- **Cause.** The comparison of the inodes and the rename were two steps.
- **Fix.** The rotation first creates a hard link of the log and an empty file, whose names have the log's inode number. It then compares, and renames those two.
  A successor's rotation removes both names, so a late rename fails. No process holds a lock, and a successor completes a rotation that stopped between the renames.
- **Test.** The reproducer `operator/paused_rename_overwrites_log` holds the root at each rename with gdb. NFS was not tested.
- **Remains.** If the link or the file cannot be created, the rotation renames the log itself, as before.
- **Cost.** Two temporary names beside the log. They remain if the whole tree dies within a rotation.
