# A rotation dropped the events of queued jobs

- **Found** by the independent tester of the operator's commands. With names of 400 characters, 1,791 of 16,000 were missing.
- **Cause.** A rotation took over at most 8 MiB.
- **Fix.** The limit holds a full queue with the longest messages, and beyond it the oldest events go.
- **Test.** The reproducer `operator/rotation_drops_queued_jobs`.
- **Cost.** In that case each rotation copies up to 48 MiB.
