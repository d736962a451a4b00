# `stop` on another host deleted a live tree's file

- **Found** by the independent tester of resident trees. It returned 0, and the daemons went on.
- **Cause.** The other host's loopback interface refused the connections, which counted as the tree's death.
- **Fix.** A tree file with loopback addresses names its host, boot and network namespace. Elsewhere a failed search gives 125, and the file stays.
- **Test.** The reproducer `tree/stop_elsewhere_orphans_tree`.
- **Cost.** One more optional field in format version 1. If the container of such a tree is gone, its file must be removed by hand.
