> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/pmix-speed.md`; its commits and figures are not those of the product.


## Second round: cold caches

On the work rig `table` was not done at 80 s, and Open MPI took 76.7 s at 2,000 x 64. The model here is one VM's share: 8 x 64 on
two cores, locally on a loaded machine or on a VM. Uncommitted patches faked a job size of 128,000, and let each rank scan 2,000 owners
that map to the 512 real ones. So the model has no transfer.

Wrong guess: that the round trip is the cost. A get of a value that the rank **already has** goes from its main thread to the library's and back.
Each wake-up joins the end of the run queue, so all other ranks run in between. CPU us per get, locally, one run each:

| Ranks on two cores | 8 | 32 | 128 | 512 |
|---|---|---|---|---|
| Value in the rank | 20 | 21 | 31 | 56 to 72 |
| Value in the server | 55 | 76 | 102 | about 200 (`sparse`) |

So no store alone can reach 40 us, and the estimate of 4 times for read-ahead was for the wrong density. Open MPI makes about 400 such gets
per rank, which took about 40% of its start-up. Settings of the ranks, for the first row at 512:

| Option | us per get | Outcome |
|---|---|---|
| No `SCHED_BATCH`; that, with both threads on one CPU | 70; 79, against 73 | no gain |
| A different time slice for each rank | 25, 51, 31, against 56, 59 | erratic |
| A session, and so a scheduling group, per rank | 31, 31, 33 | Not kept: nice values do not apply between groups, so the daemons would lose their priority. Autogroups also need the root CPU cgroup |

### A shared store that we write

| Option | Outcome |
|---|---|
| Read-ahead into the rank's cache | Not built: no message can replace a cached value |
| Preload our own `PMIx_Get` | Not built. It alone avoids the thread switches, but every rank's children, containers and sanitized programs would inherit it |
| A `gds` plugin | Not built: its ABI is private and differs between releases |
| Write the files of `ds21` ourselves | Chosen |

That removes two of the three reasons against 004072e. Only described and read ranks get a record, and the daemon creates the two
small files that a client needs before it connects. The library in the server still uses `hash`, which it selects for any
client if it has nothing else. Its first job description is converted into records. OpenPMIx 5 still keeps private copies.

- Records are never withdrawn, because no client acknowledges a response, and one without data relies on its record. So a fence
  fetches and republishes the replaced values that the node has published.
- What a client does after a response differs: 3.x searches only the shared store, 4.1 only its own, and 4.2 both. Open MPI with
  PMIx 3.1.4, 3.2 and 4.2.2 was run; 4.0 and 4.1 were not.
- A client searches the shared store first, so it reads its own last commit instead of a later put. Open MPI 4.1.4's `mpirun` gave the same.
  In return, all other ranks now see replaced values.
- Jobs on one node keep private copies, because their clients may differ in their encoding.
- Not built: freeing a scan's records behind it. That needs the clients' locks. The first touch of the second copy took 8.4 of 67 s of CPU time on a VM.

### Few ranks at a time

`ClientThrottle` holds the responses that start a series of gets. PMI-1's `ReaderScheduler` does not fit, because it counts gets, and this server sees none of them.

A fixed 3 ranks per node left the CPUs idle for up to 9.4 of 35 s, because Debian's PSM library sleeps in its constructor. So the limit now grows while
`/proc/stat` shows idle time. Starting at 1 and also shrinking (e2dd05f) was level with starting at 2 locally: 12.7 s for the scan and 14.6 s
for Open MPI. On a VM the scan took 14.6 s from 1 and 30.1 s from 2, but only the second was profiled, and it touched fresh memory.
A first timer thread on `std::atomic::wait` never woke up; the cause was not traced.

Seconds; three alternating local runs, and single runs on VMs:

| Change | Open MPI, locally | On VMs | The scan, locally | On a VM |
|---|---|---|---|---|
| None (15abd60) | 21.9, 20.7, 26.5 | 30.7 | not run | not run |
| Timer slack of 50 ms instead of 4 | 20.7, 18.2, 19.9 | 25.9 | | |
| And the shared store | 20.1, 20.5, 20.7 | 33.2 | 34.8, 29.6, 37.0 | 45.8 |
| And the throttle, from 2 | 12.3, 18.6, 13.7 | 18.9, 17.7, 18.7 on those three | 13.9, 20.9, 11.8 | 30.1 |

The gets of `sparse` on one VM took 2.08, 2.16 and 1.43 s before, 0.78, 0.84 and 0.74 s with the shared store, and 0.36, 0.44 and 0.34 s with the throttle.

The throttle needs the slack, because the few working ranks compete with all polling ones. On one VM 13 ms gave 36.7 s and 50 ms 21.3 s; on another 50 ms gave 31.2 s
and 150 ms 27.4 s. The rig now gets 77 ms. Another process's slack cannot be set without `CAP_SYS_NICE`, so every job pays: at 64 ranks per CPU
an allreduce of MPICH 5 took 58 ms with 3.2 ms of slack and 362 ms with 19.2 ms. Open MPI gained only 4 to 17% there, so the larger slack starts above that density.
The rig's cases have 32, 128 and 256 ranks per CPU.

Not loading hwloc's libxml and GL plugins in the ranks gave 12.6, 13.6 and 14.4 s, which is within the noise. Not kept.

In the last profile of Open MPI on a VM, of 39.2 s of CPU time `banyan-pmix` had 1.2 s, the daemons 0.6 s and the ranks' polling at most 1.2 s. In the
ranks, page faults had 7.8 s, 2.2 s of them for Open MPI's array of all ranks, and the loader and its mappings 7 s. In the scan, `banyan-pmix` had 29%.

The asynchronous start-up passed at 80 x 32 on 10 VMs, with the rig's density, in 11.3 s.

At 256 x 16 `sparse` on 24 idle cores, banyan took 4.04 s (worst of 3: 4.10) and ORTE 10.63 s (10.66): 2.6 times, against a goal of 4. Under
load the ratio was 5.9. In one profile the ranks had 42% of the cores' time, the daemons 31% and `banyan-pmix` 8%, and 14% was idle.

## Third round: the slowest machine

Open MPI took 72.0 and 64.7 s at 2,000 x 64. The slowest VM had twice the median's samples in the loader, but about 3 times its samples in `libpmix`.
The model of such a VM is 10 or 12 x 64 on one core. There a server released all its clients after 1 s without progress, and the others
followed within 2 s. The 1 s now applies only if an active client has used 0.4 s of CPU time. The releases were not observed on the VMs themselves.

Seconds until the end of `MPI_Init`. Variants ran concurrently, on different cores of a loaded machine; equal runs differ by up to 50%.

| Job | Before, with a slack of 77 or 80 ms | a8100af, with 100 ms | And fewer checks |
|---|---|---|---|
| 10 x 64 on one core | 78.0, 61.5, 64.3, 59.5 | 45.4, 57.4, 52.9, 55.4 | |
| The same, later | | 46.3, 68.7 | 49.2, 38.2 |
| Share of `banyan-pmix` in those | 4 to 10% | 14 to 17% | 8% |
| 8 x 64 on two cores | 15.7, 15.8 | | 14.2, 13.0 |

Earlier rounds were profiled per process, and some shared their cores with other work. In seven runs each, the mean CPU time fell from 63 to 50 s, and the
wall time from 64 to 58 s. A slack of 200 ms gave no gain. At 8 x 64 the gets of `sparse` and `all` did not gain.

The slack no longer jumps at 64 ranks per CPU, but grows with their square from 32. That is an assumption about the cost of a wake-up, not a measured
curve. It doubles the slack at 64 and lowers it from 65 to 191. MPICH 5's collectives were not measured again.

The throttle lowers the mean number of concurrent misses of `sparse` at 40 x 64 from 28 to 13; libbanyan has 39. But a node's last miss came after 0.9 s of
4.3 s, and the gets took 3.6 s without the hold after the fence and 4.0 s without that of scans too, in one run each. They cost 4.4 ms of CPU time per rank: 64% in the rank, 26% in
`banyan-pmix` and 10% in the daemon. So nothing was changed. The kernel had no `netem`, so these runs had no network delay.

## The shared store and the throttles on 250 VMs

Seconds at 2,000 nodes. The two commits ran on different sets of VMs, so their difference is not one change's gain.

| Case | 95acc53 | ae3aa6d |
|---|---|---|
| PMIx `sparse`; `table` | 11.8; 71.0 | 10.0; 51.0 |
| Open MPI x 8; x 32; x 64 | x 64: 72.0, and 64.7 while profiled | 4.6; 25.0; 46.0 |
| Its asynchronous start-up, x 32 | 27.4 | |
| PMI-1 `table`: 1,024; 4,096 characters | 77.4; not run | not run; 38.7 |
| `sparse` with equal reads: libpmi; libbanyan | | 5.3; 3.5 |

In the profile of x 64 the median VM was busy for under half of the time, and three of 250 for nearly all of it. On the slowest, the daemons and `banyan-pmix` had about 8% of the
samples. In `table` they had 60 to 67% (PMIx) and about 50% (PMI-1); with PMIx about half of that is the first touch of the two copies.
A machine lost in `MPI_Init` at 2,000 x 32 ended the job after 6.0 s and was named, and 3 s pauses of the root and 100 daemons ended nothing (95acc53).
