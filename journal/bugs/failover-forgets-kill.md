# After a failover, a killed job waited for a stalled output file

- **Found** by the independent tester of 30076478. With the `kill` command gone, the job was still `ending` after 37 s.
- **Cause.** `Run::is_end_requested` was not in the job's record, so `FileOutputPending` extended the new root's end timeout without limit.
- **Fix.** The record has the flag, also for a request that finds the job already ending. The new root limits core dumps as well.
- **Test.** The reproducer `failover_forgets_kill`.
- **Cost.** One more field in `JobRecord`. A new root restarts the end timeout, as before.
