# Intel MPI's disconnected children keep their slots (open)

A reviewer suspected it, and a developer reproduced it with Intel MPI 2021.17, with and without libpmi. The second spawn into the same slots is refused after 5 s.

**Cause.** The children spin in `MPI_Finalize` until their parent calls MPI again. In a trace, their `cmd=finalize` came only with the parent's. The parent meanwhile waits for the spawn.

**No fix was built.** Those ranks still use their CPUs, so giving their slots away would exceed the node's slot count.

**Test.** The reproducer `intel_mpi_respawn_lacks_slots`, an expected failure.
