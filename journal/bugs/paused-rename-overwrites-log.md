# A replaced root's rename overwrote `FILE.log.1`

- **Found** by the developer of [the earlier fix](replaced-root-rotates-log.md). With the root held at `rename`, the queued jobs lost their events.
- **Cause.** The comparison of the inodes and the rename were two steps.
- **Fix.** The rotation first creates a hard link of the log and an empty file, whose names have the log's inode number. It then compares, and renames those two.
  A successor's rotation removes both names, so a late rename fails. No process holds a lock, and a successor completes a rotation that stopped between the renames.
- **Test.** The reproducer `operator/paused_rename_overwrites_log` holds the root at each rename with gdb. NFS was not tested.
- **Second fix.** Without hard links the rotation still renamed the log itself; the reproducer's third variant lost 186 of 301 submissions. It now names the log
  through a temporary directory, `FILE.log.guard-N/../FILE.log`, which a successor removes. If that cannot be created either, as on a full disk, it renames the log unguarded.
- **Cost.** Two temporary names beside the log. They remain if the whole tree dies within a rotation.
