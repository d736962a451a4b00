# The recorded limits of the MPI connectors

The independent review of the project's own records listed these, and the tester of the MPI connectors added leads.

| Item | Result |
|---|---|
| A get gives up on a late local owner; large commits are not inspected; PMIx 3.2 fails an asynchronous start | [Fixed](pmix-timeout-ignored-for-local-owner.md). The asynchronous start was not run at 2,000 nodes |
| `PMIX_TIMEOUT` 0 means 2 s; a key is searched as a substring | Fixed there too |
| `PMIx_Resolve_peers` above 256 ranks | [Fixed](pmix-resolve-peers-is-empty.md) |
| PMI-1's `barrier_in` ignores a group | No bug. MPICH 5.0.0 and 5.0.3 send a group only to a server of PMI 1.2 (`PMI_Barrier_group`), and we announce 1.1 |
| A wrapper that clears the environment gives jobs of size 1 | Open. The library then contacts no launcher. Inspecting processes would miss short programs, and could not tell the mistake from serial programs that are linked with MPI |
| A reader of all values keeps 3.5 KiB for each | Open. The client [stores every response](pmix-replaced-value-is-stale.md), and no server can prevent it |
| Only the last 512 events reach a late client | OpenPMIx keeps no more either. The manual now says so. [Fixed](late-pmix-handler-misses-deaths.md) for deaths |
| Other nodes' `PMIX_HOSTNAME` is absent above 256 ranks; old MPICH cannot read a long placement | Documented. The first is an error, and the second a buffer in MPICH |
| MPI calls with a dead rank may wait forever under `--on-failure continue` | [Open](mpi-call-waits-for-dead-rank.md). They wait inside the MPI library, and that option asks us not to end the survivors |
| A stalled `banyan-pmix` blocks its ranks | Kept: a timeout would make a pause fatal. A signal or the time limit ends the job |
