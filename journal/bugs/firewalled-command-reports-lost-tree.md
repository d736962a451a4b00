# Behind a rejecting firewall, `stop` removed a live tree's file

- **Found** by the independent tester of the core. `stop` returned 0, and every command reported the tree as ended.
- **Cause.** Refusals from all processes counted as the tree's end, and a firewall's resets are the same packets.
- **Fix.** Evidence that does not use those connections: each root holds a read lock on a byte of the tree file. A command that got only
  refusals tests it, and returns 125 and keeps the file if it is still held after 3 s. The byte depends on the tree, so an older tree's root
  cannot vouch for a new file.
- **Test.** `firewalled_launcher_reports_lost_tree`, with the first root and with a successor. Locks were not tested on NFS.
- **Cost.** One descriptor and one lock per root.
- **Copies.** The command also tests the lock of the file at `original_path` (`firewalled_stop_removes_copied_file`).
- **Remaining.** Without access to the original, or without locks between hosts, a command observes exactly what it would if the tree were dead, when `stop`
  must remove the file. No rule satisfies both. By reading, no root holds the lock during
  an election, and a `run` that was already connected still says that the tree has terminated, with status 125.
