# A cleared environment splits an MPI job (open)

A developer measured it while testing wrappers. Behind `env -i`, each rank of MPICH runs as a job of size 1, and the status is 0.
Hydra and Open MPI's `mpirun` give the same result.

**Cause.** An MPI library finds its launcher only through variables. Without them it sends nothing to the daemon, like a program without MPI.

**No fix.** Four ways to observe the process from outside were [considered and not built](../mpi-front-ends.md): each misses cases, refuses valid jobs or breaks debuggers.

**Test.** The reproducer `cleared_environment_splits_job`, an expected failure.
