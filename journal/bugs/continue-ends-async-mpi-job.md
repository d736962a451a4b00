# A death ended a job with --on-failure continue after a fully asynchronous MPI_Init

**Found by** the independent tester of the clients. The survivors were terminated when one of them called `MPI_Finalize`.

**Cause.** The failure of [Open MPI's first fence ends the job](continue-ends-job-before-first-fence.md), because `MPI_Init` ignores it. With
`pmix_base_async_modex=1`, `pmix_base_collect_data=0` and `async_mpi_init=1`, that call has no fence.

**Fix.** The daemon reads those parameters from the job's environment and the parameter files. The request does not tell: those of both calls can be equal.

A second tester found two faults in that fix:

- Ranks that exited with 0 without `MPI_Init` went unreported, because `MPI_Finalize` ignores the fence's error too. The first fence now
  returns the error only if one of its lost ranks has failed.
- Open MPI also accepts a name with its project, such as `ompi_async_mpi_init`, and prefers it. All lookups now try both names.

**Tests.** The reproducers `continue_ends_async_mpi_job`, `async_start_hides_missing_mpi_init` and `async_start_full_name_is_ignored`.

**Cost.** A PMIx job with `continue` reads those files. Parameters that only a wrapper sets were [added later](wrapper-async-start-is-ignored.md).
