# After a failover, `wait` did not know a printed id

- **Found** by the independent tester of the job queue: `wait` gave 125, and the job then ran.
- **Cause.** [The earlier fix](printed-job-id-is-unknown.md) covered only connected submitters. A new command finds a successor sooner than they do.
- **Fix.** The root also marks its answer while it expects clients to return. Every successor now does so, even one without jobs.
- **Test.** The reproducer `operator/printed_job_id_is_unknown_after_failover`.
- **Cost.** `wait` and `kill` take up to 3 s longer to reject an unknown id after a failover, and up to 30 s while clients poll.
  `stop` also waits those 3 s on a tree without jobs.
