# A job that waited for the store started on a drained node

- **Found** by a developer, in the code. `nodes drain` had returned 0, and another node was free.
- **Cause.** The wait for the store follows the choice of nodes, which a drain does not revise.
- **Fix.** [A run becomes an attempt when its ranks are told to start](../withheld-starts.md). The start checks the drained nodes again, and otherwise returns the job to the queue.
- **Test.** The reproducer `queue_store/preparing_job_starts_on_drained_node`.
