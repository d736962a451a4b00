# An ensemble had the status of a later failure

- **Found** by the independent tester of the job queue. A rank of member 0 exited with 3 at once, member 1 with 7 after 2 s, and the launcher returned 7.
- **Cause.** The root sent `JobFailed` only for a running job, and a rank's failure can precede the `JobStarted` vote.
- **Fix.** It also sends the frame for a starting job. Only a preparing one can be refused and queued again.
- **Test.** The reproducer `operator/early_failure_is_not_first`.
- **Cost.** None known.
