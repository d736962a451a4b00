# Under PBS, I_MPI_PERHOST failed steps on other hosts

A tester found it. They could not read `$PBS_NODEFILE`.

**Cause.** The launcher read the file only to learn that there is an allocation. Open MPI's default host file had the same test.

**Fix.** Both check the variables alone.

**Test.** The reproducer `step_reads_launch_hosts_node_file`.

**Cost.** None.
