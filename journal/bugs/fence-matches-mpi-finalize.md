# `MPI_Finalize` of one rank completed `banyan_fence` of another

- **Found by** the independent tester of the client library.
- **Cause.** Both libraries shared one fence sequence, and `banyan_finalize` was ignored while the rank had an MPI session.
- **Fix.** The `RankInterface` is part of a fence's subject, and a finalization ends exactly its own interface.
- **Test.** `tests/reproducers/mpi/fence_matches_mpi_finalize.sh` and `FenceTest.EntriesThroughDifferentInterfacesDoNotMatch`.
- **Cost.** PMI fences have other subjects, so all daemons of a tree need the same version.
