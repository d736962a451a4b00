# Wireup through Open MPI or PMIx misses 60 s at full size (open)

A developer measured it on 250 VMs, at 2,000 x 64 with 256 ranks per core ([figures](../../docs/performance.md)).

**No small test shows it,** because the work of each rank grows with the job's size. These are single runs with the same 256 ranks per CPU, on a shared machine:

| Job | CPUs | Seconds |
|---|---|---|
| Open MPI 4.1.4 at 4 x 64, with `MPI_Finalize` | 1 | 27.0 |
| PMIx `table` at 16 x 64 | 4 | 3.6 |

A rank of the full `table` job reads 2,000 owners, and one of the small job 16. A client caches each owner, so as many reads need at least 2,000
processes. At 3.5 KiB per value those would hold 13 GiB. More ranks per CPU would pass 60 s, but would show another overload. A limit that is scaled down
would test an extrapolation.

**Fix.** None. [The attempts](../not-landed/pmix-speed.md) were speed work.
