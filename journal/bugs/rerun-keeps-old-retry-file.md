# A rerun keeps an earlier run's retry file

An independent tester listed it as a lead, and a developer reproduced it. After a rerun that needed no retry, `log.0.retry1` still had the
earlier run's result, beside the new `log.0`.

**Cause.** A node opens only the files of the attempt that it runs. Removing the others would delete files that the command does not write.

**Open.**

**Test.** `rerun_keeps_old_retry_file`.

**Attempt, not landed.** Retries marked their files with an extended attribute, and a first attempt removed marked files. The script passed once.
The attempt does nothing without user attributes or beyond the rerun's `--retries`, and it deletes files, with no time left for a tester.

**Fixed later:** see [output-inodes.md](../output-inodes.md).
