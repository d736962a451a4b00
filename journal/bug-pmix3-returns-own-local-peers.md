# libpmix 3.2 returns the caller's PMIX_LOCAL_PEERS for a remote rank

An independent tester listed it as a lead, and a developer reproduced it. On 2 x 2 ranks, rank 0 got `0,1` for rank 2, with success.
libpmix 4.2 and 5.0 return `2,3`.

**Cause.** Not traced. Presumably that client treats the key as one of the job, and ignores the rank. It was not compared with `mpirun` on two hosts.

**Open.** No fix was attempted.

**Test.** `pmix3_returns_own_local_peers`.
