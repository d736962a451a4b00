# The info key path has no effect with Open MPI

A tester of the connectors found it. Another program of that name ran.

**Cause.** Open MPI discards the key: `ompi/dpm/dpm.c` of 5.0.8 lists it as to be implemented, and passes nothing of it to `PMIx_Spawn`.

**Fix.** None is possible in a launcher, whose request is the same with and without the key. The manual was wrong, and now names the exception.

**Test.** The reproducer `open_mpi_spawn_ignores_path`.
