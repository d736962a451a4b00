# The log lost the early members of an ensemble

- **Found** by the author of the fix for `run_log_loses_events`, which covered only unfinished jobs. `run --tree --log` lacked a member that had
  finished two rotations before the last one.
- **Cause.** A rotation judged each job by itself.
- **Fix.** Events have a `submission_id`, and a rotation keeps those of an ensemble that is still active.
- **Test.** The reproducer `operator/run_log_loses_finished_members`.
- **Cost.** Each rotation copies the events of the active ensembles, on the log's own thread.
