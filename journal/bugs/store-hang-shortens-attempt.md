# A short hang of the store counted against a waiting job

- **Found** by a developer, in the code. After a hang of 5 s, a program of 3 s exceeded an attempt time limit of 6 s. A node's loss during a hang gave 125 without any started rank.
- **Cause.** A store that hangs counts as failed only after 30 s, and until then the wait is part of the attempt ([notes](store-outage-uses-attempt-time.md)).
- **Fix.** [A run becomes an attempt when its ranks are told to start](../withheld-starts.md).
- **Test.** The reproducers `queue_store/store_hang_shortens_attempt` and `queue_store/node_loss_in_store_hang_fails_job`. `test_warning_signal_counts_from_the_delayed_start` has `--signal`.
