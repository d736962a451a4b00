# A result preceded the end of a cut-off node's stopped rank

- **Found** by a tester, in [the new lease](../deaths-on-heartbeats.md). The rank held its file lock for up to 1.1 s after `run` had returned.
- **Cause.** A node ended up to 9.6 s after its last answer, and the result waited for 8.5 s.
- **Fix.** It ends after 8 s, as before. The simulator's check of 4 s after the verdict, which had been relaxed, is restored.
- **Attempts.** Waiting 1.6 s longer for every such result would have weakened a promise.
- **Test.** The reproducer `deaths/result_precedes_end_of_stopped_rank`.
- **Cost.** None measured.
