# A refused run truncates its output file

- **Found** from a tester's lead. An attached run that a full queue refuses empties its `--output` file. A detached one does not.
- **Cause.** `execute_plan` truncates the files before the relay process opens the submission.
- **Also** if the root refused the job for its size, or the tree was stopping.
- **Fix.** The relay holds the jobs until the root has reserved room for them. The launcher then truncates and releases them, so signals are handled as for
  any unsent job. A stopping tree refuses the reservation, and the root does not dismiss a client before its first job. The launcher does not truncate
  if no job fits the live nodes, which it decides with the root's functions.
- **Not changed.** `--report`, `--trace` and `--log` describe the refused run, because an earlier run's success would be a wrong answer.
  A job that was accepted has truncated its file, also if a node's death then ends it in the queue.
- **Tests.** The reproducers `queue/refused_run_truncates_output` and `queue/refused_job_truncates_output`.
- **Cost.** One more quorum round trip for an attached run whose launcher writes an output file.
