# A job whose stdin was cut short had status 0 in the tree

**Found by** a tester: `run` returned 125, but `wait` gave 0 and the dependent job started.

**Cause.** A read error changed only the launcher's own outcome.

**Fix.** Before the end of each input that an error has cut short, the launcher sends `AbortJob` with `lets_ranks_finish`. The root records the failure
and sends no signal. A retry would replay the short input and succeed, so there is none. If the job has finished before, its ranks have not seen that end,
and only `run` returns 125.

**Test.** The reproducer. **Cost:** none.
