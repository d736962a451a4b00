# A death before the first fence ended a job with --on-failure continue

The independent tester of the MPI connectors found it. All ranks had returned from `PMIx_Init`, yet the survivors were
terminated.

**Cause.** The first fence of Open MPI is inside `MPI_Init`, which ignores its status, so its failure ends the job.
That rule was applied to every PMIx client.

**Fix.** It applies only to PMI-1 and to a client that has committed a key of Open MPI. Other clients get the error.

**Tests.** The reproducer `continue_ends_job_before_first_fence` and
`test_fences_with_a_dead_rank_fail_on_all_survivors`.

**Cost.** None expected.
