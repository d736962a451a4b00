# A parent rank's death during a spawn failed a recovered job

A tester of the connectors found it. The status was 14 after a successful second spawn.

**Cause.** The child's failed `PMIx_Connect` made it abort, and only a failed first fence withdrew a child.

**Fix.** A child is replaceable until its handshake is complete ([design](../open-mpi-handshake.md)).

**Test.** The reproducer `ulfm_death_during_spawn_fails_recovered_job`, and `test_spawn_faults.py`.
