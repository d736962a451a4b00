# Review of the default fence

An independent check, by a tester who wrote none of the code, of commit 949db0e9: the default fence with its backup, the demand sample, the mailbox, the sparse
directory, and the shortcuts of Open MPI's start. It found no wrong value, no success after a death and no hang, and one change in what a program's hwloc accepts.

## Method

A rank program put values that depend on the owner and the round, and logged each fence's outcome and each failed comparison. File locks held the ranks before a fence,
before the last entry and before the reads, while a driver sent signals. Small adapters ran the same program through PMIx and libpmi. These programs are not in the repository.

There were 121 jobs with 23 million gets, on 128 to 512 local nodes with 1 to 128 ranks each, on 3 or 11 CPUs of a loaded machine. Most scenarios ran once.
Two signs showed that a fence had streamed: a median node held a quarter of the table or less, and the backup held all of it. As a control, the loss of the backup and of all nodes
but one ended the job with status 125, and no get returned. The first sizes were wrong guesses: a table of up to 8 MiB is pushed, and a resident job of 4,096 ranks has no backup.
Those scenarios were repeated with larger jobs.

## Promises

| Promise | Tried | Result |
|---|---|---|
| Survivors read every value exactly, within 10 s | A contiguous quarter, every second or fourth node, a random third or three quarters, or all but one: killed or frozen after the fence or during the reads | Held. Reading the whole table took up to 3.8 s on 11 CPUs, and 7.1 s on 3 |
| No success after a participant's death, and one outcome for all | Nodes or ranks lost before any entry, before the last, and 20 to 200 ms after it | Held. A frozen node failed the fence after 4.2 s |
| A pause of 3 s kills nobody, and delays other nodes' gets by at most 1 s | 5% of the nodes, during the fence and the reads | Held. Five reads per rank at 256 x 4 ended after 1.09 and 0.48 s, against 0.27 s without a pause |
| The loss of the backup alone ends nothing | Killed or frozen before, during and after a fence. Resumed at four moments of the race with the collection, and then three quarters of the nodes killed | Held |
| A get returns the last fenced value or a newer one | Keys replaced over up to 35 fences, streamed and collected in turn, also unread in between; subsets; missing keys; values of 0 bytes to 16 MiB; 4 threads | Held |
| No full store after a success | Limits just above one and two tables, with full reads and deaths | Held. After a refused second fence the first table was still exact |
| A hold of the readers ends | The first readers of each node exit or stop; ranks wait for messages from held readers | Held. Single gets took up to 4.7 s on 3 CPUs, with the pull of the table |
| A failover ends no job | Attached jobs, with the root killed during the fence, after it and during the reads, also with a third of the nodes. A detached job, which collects | Held |
| Programs with the library of 6355b8a3 work | Alone, and beside the current library in a job of 16,384 ranks, which has the sparse directory | Held |
| PMIx and libpmi read the same values | Both PMIx clients and libpmi, with mass failures under `--on-failure continue` | Held |
| Open MPI keeps its topology and transports | The program's own hwloc topology and the component lists of 4.1 and 5.0, and the transport that 4.1 selects for each peer, against `--pmix-client system`. MPICH's topology against a singleton's | Equal, apart from the finding |

Two results looked like faults. PMIx reads took 14 s, but did so with `collect` too: the program asked for keys that some owners had never put, which waits 2 s each.
One fence at 192 x 64 took 13.7 s, probably because 12,288 ranks queued on the driver's file lock; `banyan-bench wireup` took 0.9 s at that size, twice.

Not tried: separate machines, network faults, a machine with PSM or InfiniBand devices or an NVIDIA driver, and an MPI job that calls `banyan_init` after a fence without a backup.

## Finding

The loader refuses hwloc's `xml_libxml` plugin for the whole process. After Open MPI 4.1.4's `MPI_Init`, a program's `hwloc_topology_set_xml` therefore rejects a file with CRLF line ends,
single quotes or gzip compression, which it accepts with libpmix's client. The call returns an error, and no wrong topology. The first probe missed this, because it had used hwloc
before `MPI_Init`, which loads the plugin. Keeping the plugin would give up part of [a gain of 3.8 CPU seconds in 21](open-mpi-start.md), so it is a known issue with a reproducer.

## Code

The changes since bcccb18c to the fence, the stream's fetches and samples, the backup, the store, the mailbox, PMI-1's scheduler and the PMIx client's gets were read for losses, hangs and races. None was found.

## Changed tests

Among the fence, stream, store and MPI tests that changed since bcccb18c, no fault test has a weaker limit, timing, workload or seed.

| Test | Change | Verdict |
|---|---|---|
| `test_default_fence.py` | The check that the table is incomplete now applies to the default too | Stricter |
| `FetchIsReroutedWhenGatewaysDie`, `ScanAvoidsSilentNodes` | They look up the gateways, whose positions are now pseudorandom | As strict |
| `ReadAheadPassesThroughGateways` | 128 x 32 in place of 64 x 64, because groups need 64 gateways | The same ranks and limits; no fault test |
| `AutoCollectsInAJobThatCanOutliveADeath` | Removed with that behavior | `DefaultFenceTest` covers its successor |
| `MpiJobWithoutABackupCollectsOnceANodeHasUsedLibbanyan` | Its job now lacks a backup | That is the case that remains |
| `LargeJobExaminesOnlyTheOwnersOfItsCopies` | A gateway holds the copies of groups of 8 nodes | Follows the design; no fault test |
| `RequestsTakeFewHopsOverTheOpenedLinks`, `corrupt_mailbox_gives_no_wrong_value` | A further case and check; further corrupt words | Stricter |
| `test_daemon_growth_with_all_windows_full` | Three of its four cases no longer run under sanitizers | Less sanitizer coverage; the release build runs all |
| `slurm_callbacks_evicted.sh` | It selects the root by name, because the backup is the launcher's child too | As strict |
| `pmi1_client.py` | It no longer expects `PMI_hwloc_xmlfile` to be absent | That key is now a feature; another absent key is still checked |

Commit 4e38e10e, which came after these runs, was read too. It changes only when the collection starts and when copies are pulled early, and not what a success requires. A holder that is paused during
its copies lengthens its own timeout fourfold, but the backup's silence still ends that wait after 8 s.

Eight of the scenarios were then repeated on the code with that commit, and all held: mass failures, a late backup, a pause, replaced keys and a tight limit.
