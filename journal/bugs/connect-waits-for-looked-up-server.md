# MPI_Comm_connect waited for an ended server

A tester of the connectors found it. It took a second lookup, an earlier connection, or a port from a file.

**Cause.** A client remembered the publisher of only its latest lookup.

**Fix.** The port itself names its job ([design](../open-mpi-handshake.md)).

**Test.** The reproducer `connect_waits_for_looked_up_server`, and `connect_waits_for_ended_server` and `LookupEndsWithTheJobOfItsPort`.

**Cost.** A port whose job has ended cannot be used by two other jobs, which MPI never allowed.
