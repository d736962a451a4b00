# `wait` gives 125 for a very old result

- **Found** by the developer of [the earlier fix](bug-wait-lacks-logged-result.md).
- **Cause.** The ledger and the event log are bounded.
- **Not fixed.** Job ids are random, so no bounded record can answer for all of them. An unbounded file would break the documented limit of the log.
  The message says that the tree has no result.
- **Test.** The reproducer `tree/wait_forgets_old_result`.
