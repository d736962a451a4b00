# `stop` kept a dead tree's file while a host was down

- **Found** by the independent tester of resident trees. `start` was then blocked for good.
- **Cause.** Only refusals from all nodes counted as death.
- **Fix.** A client cannot tell hosts without power from a majority behind a partition. So if some process has refused and no node has answered for 30
  s, `stop` renames the file and returns 125: `start` works, and the key survives.
- **Test.** The reproducer `tree/stop_keeps_dead_tree_file`.
- **Cost.** The renamed file remains until somebody removes it.
