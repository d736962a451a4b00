# `wait` gives 125 for a very old result

- **Found** by the developer of [the earlier fix](wait-lacks-logged-result.md).
- **Cause.** The ledger and the event log are bounded.
- **No bounded fix exists.** Each of N jobs succeeds or fails independently, so a record that answers for all of them needs at least N bits, whatever
  their ids are. A larger bound only moves the limit, and an unbounded file would break the documented limit of the log.
- **The answer is not wrong.** `wait` says that the tree has no result of the job, with the documented status for that. It never reports success
  or another job's status. A probabilistic filter would.
- **Test.** The reproducer `tree/wait_forgets_old_result`.
