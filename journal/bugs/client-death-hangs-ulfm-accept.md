# A client's death hung a ULFM server's other ranks

A tester found that only the root returned from `MPI_Comm_accept` if the client died after `PMIx_Connect`.

**Cause.** Open MPI returns a failed lookup only on the root. Only a spawn's parent got its own value in place of the error.

**Fix.** An accept or a connect gets it too if the peer's root has ended, because then no live rank can get another result. A second lookup, which needs only that root, finds this out.

**Open.** If the peer's root lives, it could read our value while we use our own, and the two sides would disagree on the communicator's id. So the error stays. A fix needs the name table to fail an exchange for both sides or neither.

**Test.** The reproducer `client_death_hangs_ulfm_accept`, and `client_rank_death_hangs_ulfm_accept`, which is expected to fail.

**Cost.** If the peer's root lives, the error comes up to 1 s later for each remaining exchange.
