# A job that waited for the store started on a drained node

- **Found** by a developer, in the code. `nodes drain` had returned 0, and another node was free.
- **Cause.** The wait for the store follows the choice of nodes, which a drain does not revise.
- **Open.** No fix was tried.
- **Test.** The reproducer `queue_store/preparing_job_starts_on_drained_node`.
