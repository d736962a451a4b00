# An ensemble kept other jobs off the hosts that it excluded

- **Found** by a tester, in the fix of [a related bug](waiting-retry-blocks-avoided-node.md).
- **Cause.** The second waiting member with retries ended the admission, to keep a bad node free for the attempts that lead to its drain.
- **Fix.** It keeps only the nodes that it can use.
- **Test.** The reproducer `scheduler/excluding_ensemble_blocks_idle_node`.
- **Cost.** The admission visits each waiting member of such an ensemble.
