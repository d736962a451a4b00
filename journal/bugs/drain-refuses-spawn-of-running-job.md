# A drain refused a running job's spawn

- **Found** by a developer, in the code. The job failed, although its own node had a free slot.
- **Cause.** A child gets no free slot of a drained node, as docs/child-jobs.md says. But the upgrade steps drain all nodes to let running jobs finish.
- **Fix.** As a last resort, a child takes the free slots of drained nodes on which its owner has slots. Whoever has drained those must wait for the owner anyway.
- **Rejected.** To allow every drained node. An idle drained node may be switched off at any time.
- **Test.** The reproducer `cross_job/drain_refuses_spawn_of_running_job`. It calls `PMIx_Spawn`, as Open MPI's `MPI_Comm_spawn` does.
