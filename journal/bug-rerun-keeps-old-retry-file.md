# A rerun keeps an earlier run's retry file

An independent tester listed it as a lead, and a developer reproduced it. After a rerun that needed no retry, `log.0.retry1` still had the
earlier run's result, beside the new `log.0`.

**Cause.** A node opens only the files of the attempt that it runs. Removing the others would delete files that the command does not write.

**Open.** No fix was attempted.

**Test.** `rerun_keeps_old_retry_file`.
