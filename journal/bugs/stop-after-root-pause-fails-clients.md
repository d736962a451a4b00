# `stop` after a failover failed connected clients

- **Found** by the independent tester of the operator's commands. `run` and `wait` gave 125 for successful jobs.
- **Cause.** A new command finds a successor before a connected client looks for it, and the tree ended in between.
- **Fix.** The tree ends no sooner than 3 s after a recovery, or after telling a client to poll.
- **Test.** The reproducer `operator/stop_after_root_pause_fails_clients`.
- **Cost.** `stop` can take up to 3 s longer then.
