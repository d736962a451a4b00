# After a failover, a job that waited for the store counted as started

- **Found** by a developer, in the code. It had status 124 without having run. The same failure by a stop or a node's loss was only read.
- **Cause.** A new root must assume that a waiting run on one node has started.
- **Fix.** [A run becomes an attempt when its ranks are told to start](../withheld-starts.md). The run's record says that its start is withheld.
- **Test.** The reproducer `queue_store/failover_starts_clock_of_preparing_job`. `failover/root_and_node_loss_fails_preparing_job` loses its node together with the root.
