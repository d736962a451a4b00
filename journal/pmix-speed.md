# The cost of PMIx and Open MPI start-up

At 2,000 x 64, `sparse` over PMIx took 18.4 s (last entry 7.0, fence 6.9, gets 4.5), and `table` ran out of memory.

The figures here are CPU time from `perf record`, on 32 cores with a load average of 60 to 250 from other work. That inflates
them, and makes wall times useless. Each is one run unless several are listed.

## What Open MPI asks for

From `PMIX_MCA_pmix_client_get_verbose` in one rank, at 3 x 2, 4 x 64 and 5 x 64, for `MPI_Init` and `MPI_Finalize`:

| | Open MPI 4.1.4 | Open MPI 5.0.11 |
|---|---|---|
| Gets of the job's and its own keys, answered inside the rank | about 25 | about 30 |
| Gets per local peer | 6 | 6 |
| Of those, round trips to the server | 1 | 1 |
| Gets of remote ranks | 1: rank 0's `pml.base` | the same |
| Fences | 3 | 5 |

Nothing grows with the number of nodes. A rank of Open MPI 4.1.4 on one core took 45 ms in a job of 4 ranks, 55 ms at 16 x 4 and
88 ms at 1 x 64. At 4 x 64 on one core, the ranks had 92.6% of the samples, `banyan-pmix` 5.1% and the daemons 2.2%. Polling
with `usleep` was about 1% there, so the timer slack needs no change.

`PMIx_Init` and `PMIx_Finalize` take a rank 4 to 5 ms, whether its node has 4 or 64 ranks, and its topology 1 or 32 cores. A job size of
128,000 costs the server nothing measurable: it started and served one client in 12 ms with a synthetic topology.

## The shared store against private copies

Commit 004072e has OpenPMIx 4.2.2's `ds21`. CPU seconds of all ranks + all servers:

| Job | Private copies, on demand | `ds21`, on demand | `ds21`, filled by the fence |
|---|---|---|---|
| 32 x 16 `sparse` | 3.3 + 1.0 | 3.8 + 1.7 | 2.5 + 1.4 |
| 32 x 16 `all` | 22.8 + 6.3 | 23.0 + 7.6 | 8.6 + 1.4 |
| The same, memory per rank | 2.9 MB | 2.5 MB | 1.0 MB |
| Open MPI, 2 x 64 | 7.8 + 0.39, 9.8 + 0.40 | not run | 7.8 + 0.14, 8.0 + 0.14 |
| Registering 128,000 ranks, per node | 0.012 s, 2 MB | 2.2 s, 770 MB | the same |

The shared store wins for wide readers, by 2.9 times. It lost for three reasons:

- It needs a description of every rank. Without one `PMIx_Init` fails, and with the smallest one a node pays the last row.
- A client selects it before it connects, and only if the server's files exist. Early and late ranks then chose different stores, and
  gets failed. So every job, with or without MPI, would have to start the server first and wait for it.
- OpenPMIx 5 has removed it. Its `shmem2` made `all` slower (47.8 + 9.7 against 39.6 + 8.4 s; 48.3 + 8.9 when filled by the fence),
  and took 3.3 s and 1.1 GB per node for 128,000 ranks. Why the filled store did not help was not investigated.

So a node does not hold the table at most twice when all its ranks read everything. It does when each value has one reader.

## Answering gets outside the library

Until b91b8ae a remote get went through the library's `direct_modex`. That kept a second copy, needed a protocol to refresh
replaced values, did not tell the read-ahead who reads, and never saw `PMIX_IMMEDIATE`. A proxy in front of the library would cost
two context switches per request, so `banyan-pmix` defines `read` and `writev`, and takes gets out of the stream.

| 128 x 4 `table`, 65,536 gets, `collect` | Through the library (0ba720e) | Outside it |
|---|---|---|
| Servers, three alternating runs | 4.85, 5.01, 4.63 s | 3.04, 2.97, 2.70 s |
| The same with 512 gets | 1.53 s | 0.99 s |
| So per get | 50 us | 29 us |
| Ranks, per get | 101 us | 100 us |
| Server memory, 128 x 16 `table` | 10.4 MB | 2.0 MB |

The second row's gain is from not loading hwloc's libxml and GL plugins. The daemon has no work for a get of a value that its node holds.

Most of a get is in the rank: two threads and a TCP socket. A read of the shared store, which passes through the same threads,
cost 25 us. Read-ahead into the rank's own cache could therefore make `table` about 4 times as fast. It was not built: the cache is never invalidated, so a rank would miss a replacement
of a value that it has not even read yet.

Open MPI puts its transports' keys once, and reads all local peers in one loop, so that case is safe. Its first such get now returns
all local ranks. At 1 x 128 the server took 0.31, 0.30 and 0.38 s instead of 0.67, 0.65 and 0.74 s, alternating; the rest is
mostly page faults for 530 KB per response. The ranks' 10 to 15 s hid any change. With a core per rank, that one thread is on the critical path.

## Replaced values stay in a rank's cache

A rank that has read an owner's key gets the old value after that key is replaced and fenced, unless it asks for a refresh. The server
cannot correct this with private copies. A client answers a cached key without a request, and stores another rank's data only from the
response to its own get or refresh. From a fence's response, OpenPMIx 3.2.3 and 4.2.2 read only the status, and the `hash` store of 5.0.8 ignores the rest.

Two ranks on one node, with a collecting fence after each put and a plain get:

| Launcher | Second get |
|---|---|
| Open MPI 4.1.4's mpirun, with its shared store | new value |
| The same with `PMIX_MCA_gds=hash` | old value |
| Open MPI 5's mpirun, by default and with `hash` | old value |
| banyan, also at 0ba720e | old value |

So a fix needs `ds21`, with the costs above, and would not help with OpenPMIx 5.

## Other runs

Open MPI 4.1.4 at 32 x 8 with an allreduce took 1.30, 1.34 and 1.61 s, and with the asynchronous start-up and no collection 1.26,
1.55 and 2.04 s. A fence that moves little leaves that mode nothing to save.

At 256 x 16 `sparse`, banyan took 4.1, 5.3 and 3.7 s (68, 78 and 69 s of CPU time), and ORTE 26.0, 26.0 and 22.4 s (195, 167 and 184 s),
alternating on the loaded machine. The ranks alone have about two thirds of banyan's CPU time.

A daemon that was killed, frozen or paused for 3 s during `MPI_Init` at 40 x 2, with a streamed fence, ended the job after 0.4 s, ended it
after 7.9 s, and ended nothing. The first two named the node. One run each.

## On 250 VMs

One launch each at b4e19c2, with 8 nodes per VM, in seconds:

| Job | Ranks started | Last entry | Fence | Afterwards |
|---|---|---|---|---|
| 2,000 x 64, PMIx `sparse` | 5.6 | 7.0 | 0.1 | gets: 5.8 |
| 2,000 x 32, Open MPI 4.1.4 | 5.3 | 15.3 | 0.15 | second fence at 28.7 |

The fence is gone from the profile, and the goals of 8 and 10 s are still missed. One VM's share, 8 x 32 on two cores with a
faked job size of 64,000, took 45 ms per rank locally: 92.6% in the ranks, 4.0% in `banyan-pmix` and 3.2% in the daemons. In the ranks, the
dynamic loader had 10% of all samples, page faults 10%, `libpmix` 8%, and sleeping 1%. The VMs took about 4 times as long per rank.
They were not profiled, so polling may cost more there.
