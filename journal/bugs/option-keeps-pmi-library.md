# `-x I_MPI_PMI` did not suppress `I_MPI_PMI_LIBRARY`

- **Found** as a lead by an independent tester. The same variable in the launcher's environment did.
- **Cause.** The PMI-1 server read the job's variables, but `-x` sets a program's.
- **Fix.** It reads both.
- **Test.** `test_intel_mpi_interface_from_an_option_is_kept`.
- **Cost.** If one program of a coupled job sets it, the others use `PMI_FD` without libpmi.
