# An Open MPI program's own names lost their persistence

A tester of the connectors found it. A name for the session ended with its job.

**Cause.** All names of such a program were taken for ports or exchanges.

**Fix.** A port is recognized by its value, and an exchange by its key.

**Test.** The reproducer `open_mpi_program_loses_persistent_name`.

**Cost.** Text that is no port, published through Open MPI 5's `MPI_Publish_name`, now lasts for the tree, as that call asks.
