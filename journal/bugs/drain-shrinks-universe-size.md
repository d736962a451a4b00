# A drain shrank the universe

- **Found** by a tester. A job that was submitted while all nodes were drained had `MPI_UNIVERSE_SIZE` 1.
- **Cause.** The submitter subtracted the drained nodes, and the stored job kept that value.
- **Fix.** A drain does not change the universe, as documented.
- **Test.** The reproducer `scheduler/drain_shrinks_universe_size`.
- **Cost.** None.
