# A cold retry does not use hosts that had no rank

- **Found** by the independent tester of the operator's tools. `--hosts a,b,c -n 1 --retries 2` ran all attempts on a.
- **Cause.** Nodes without a rank are not started, and retries use other nodes "if the tree has enough", both as documented. The option's summary said "if there are any".
- **Fix.** The launch also starts up to `--retries` times as many unused hosts as it has nodes. They are optional: the root waits 0.8 s after the last callback for them, and a required host for half the launch timeout, as in an ensemble.
  The first attempt had only corrected the summary, because a required host that is down would fail a launch that does not need it.
- **Not fixed** where concurrent launches of a Slurm job claim slots: a retry could take those of a later launch, and claiming them in advance would keep them idle.
- **Tests.** `cold_retry_ignores_unused_hosts`, `test_retry_hosts.py`; `slurm_retry_ignores_unused_hosts` is expected to fail.
