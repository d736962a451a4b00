# `start` on a symbolic link put the log where no command looked

- **Found** from a tester's lead. After `stop`, `wait` and `log` found no log.
- **Cause.** `start` derived the log's path from the link's target, and then replaced the link with the tree file.
- **Fix.** It resolves only the directory. Writing through the link would let the link's owner choose where the key goes.
- **Test.** The reproducer `queue/start_on_symlink_hides_log`.
- **Cost.** None.
