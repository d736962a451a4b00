# A get of another job's finished rank waited for its dead node

A tester of the connectors found it. It returned only with the end of that job.

**Cause.** A watcher's dead set omits ranks that had exited before their node was lost.

**Fix.** The state of a watched job also has those.

**Test.** The reproducer `cross_job_get_waits_for_dead_node`.
