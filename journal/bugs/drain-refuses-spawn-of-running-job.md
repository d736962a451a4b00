# A drain refused a running job's spawn

- **Found** by a developer, in the code. The job failed, although its own node had a free slot.
- **Cause.** A child gets no free slot of a drained node, as docs/child-jobs.md says. But the upgrade steps drain all nodes to let running jobs finish.
- **Open.** No fix was tried. The test calls `PMIx_Spawn`, as Open MPI's `MPI_Comm_spawn` does.
- **Test.** The reproducer `cross_job/drain_refuses_spawn_of_running_job`.
