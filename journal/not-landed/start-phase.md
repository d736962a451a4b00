> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/start-phase.md`; its commits and figures are not those of the product.

# From the commit to the last fence entry

## Problem

At 2,000 x 64 the tree commits after 0.8 s (floor 0.55), and the last rank enters the fence 1.3 s later (floor 0.3 to 0.6).
rank-start.md has the earlier steps. This attempt found no design that earns its lines, and records where the time goes.

"Model" is 24 or 30 two-core VMs with 8 x 64 ranks each, running `sparse`. "Local" is 8 x 64 on two reserved cores.

## Where the time goes

CPU ms per VM from its first `execve` to its last rank's loader: one launch under `perf record -a`, mean of 24 VMs. The floor probe's
column is the mean of 10 of them.

| | banyan | Floor probe |
|---|---|---|
| `clone` and `execve` | 160 | 114 |
| The loader in user mode; 154 ms of banyan's are in the functions that execute `CPUID` | 221 | 195 |
| The ranks' page faults | 117 | 82 |
| Their `mmap`, `mprotect` and `munmap` | 98 | 57 |
| Their `openat`, `stat` and `readlink`, mostly the search through `$ORIGIN` | 45 | 6 |
| The rest of the ranks, and of the probe | 79 | 37 |
| The daemons in user mode | 71 | |
| First touch of the store, for the copies | 29 | |
| The daemons' other system calls and faults; none exceeds 10 | 105 | |
| The tunnel and kernel threads | 72 | 5 |
| Total | 997 | 496 |

The VMs needed 0.28 to 0.94 s, and the probe's 0.16 to 0.34 s. The slowest against the fastest VM, in ms:

| VM | Loader | Other time of ranks | `clone`, early `execve` | Daemons: user, kernel | Tunnel | No sample taken |
|---|---|---|---|---|---|---|
| Fastest | 147 | 252 | 45 | 23, 86 | 14 | 9 |
| Slowest | 272 | 627 | 149 | 168, 256 | 160 | 294 |

A slow VM is two to three times slower at the same work, and its host runs it less. It also receives the other machines' 16 MB of
copies during its start, which a fast one receives while it waits.

Before that, a VM spends 120 ms on its eight daemons' start, and 103 ms between the commit and the first rank, mostly on links (OpenSSL 28,
tunnel 26). The slow VMs are mostly busy then. Their idle time lies before the last round of spawns, when half of the daemons do not exist yet.

## Attempts

Ms from the commit to the last entry. The model's figures are means of 8 or 9 alternating launches on 30 VMs, with a standard error of about 45. The local
ones are medians of 10 to 25 paired ratios, which repeat within about 0.02.

| Variant | Model | Local |
|---|---|---|
| None | 1,062 | 1 |
| The event loop sleeps 20 ms between polls while ranks start; it delays relays too | 1,007 | 0.97 |
| `SCHED_BATCH` and slices of 20 ms for daemons and ranks, no nice increment | 1,020 | 1.01 |
| A machine's daemons in one scheduler autogroup | 1,135 | 1.00 |
| Each node pinned to one core | 1,454 | 1.02 |
| Ranks inherit their priority from the spawn thread | | 1.00 |
| The fence's links open 40 ms later (the prepare vote then takes 88 ms instead of 127) | 990 | |
| libbanyan with `-z now`; without RELRO | | 0.99; 0.99 |
| Bound: `banyan-bench` with an absolute run path | | 0.99, 0.97 |
| Bound: libbanyan linked into `banyan-bench` | 935 | 0.85, 0.89 |
| Bound: values of 256 bytes, so that the copies cost little | 913 | |

Linking statically would speed up only the benchmark. The library's own initialization takes about 10 of a rank's 71 page faults.

A second series tested the best leads, with 16 alternating launches on 24 other VMs. The standard errors are about 18 and 25:

| Variant | Commit to last entry | Whole launch |
|---|---|---|
| None | 878 | 1,968 |
| A rank's session is read only after its spawn is handled, in batches of 50 ms (57f64be) | 845 | 1,904 |
| The fence's links open when the ranks start (the vote takes 30 ms instead of 86) | 889 | 1,967 |
| Bound: ranks start without waiting for the vote, which is unsafe | 884 | 1,948 |

The batches also gave 0.97 on each VM alone (mean of 24 VMs, 12 pairs each). That is real, but below the 5% of removed-mechanisms.md, so the next commit
removed them. The gain of later links did not repeat. The last row rules out every design that overlaps work with the vote, such as
executing the ranks early and stopping them before their first instruction. None of this ran at full size, where first contacts take longer.

The commit took 561 ms against a floor of 400. It took 543 ms with subtrees that end at machine boundaries, which saves remote spawns, and
547 ms with the agents' TLS context and the resolver thread created during the spawn delay. Variants that cannot affect the commit ranged from 531 to 558 ms.

**Touching memory in advance.** The VMs return free memory to their host after 2 s. I guessed that a launch after 5 s of idle time pays for
that, and the probe's back-to-back samples do not. So each machine's first daemon touched and freed 160 MB at idle priority. Medians of 4 on 24 VMs:

| Pause before the launch | No change | Huge pages | Small pages |
|---|---|---|---|
| 5 s | 886 | 1,529 | 1,329 |
| 0.3 s | 881 | 1,581 | 1,318 |

The pause costs nothing. Only a VM's first launch is slow (1,333 ms).

## Why 2,000 x 4 did not finish on 12 cores

With `collect` the launcher reported a root that was silent for 8 s. `/proc/PID/task/*/schedstat` showed the root's event loop
runnable for 12 s without one time slice, while its monitor thread had about 300.

Each node led a session, and with `kernel.sched_autogroup_enabled` a session is a scheduling group. Priorities apply only within a group, so
neither the ranks' nice +15 nor the monitors' -20 had any effect between nodes, and the root had a 2,000th of the machine. A group's weight is also divided among
CPUs by load. A monitor thread that waits on one CPU at 87 times the weight thus leaves the event loop on another about 1% of that share.

Nodes of `--spawn local` now stay in the root's session. Launches of 1,400 x 4 that ended without an error, on an idle VM with 8 cores:

| Design | Default | `collect` |
|---|---|---|
| A session per node | 1 of 2 | 0 of 2 |
| That, with monitors at nice 0: nodes are declared dead, or ranks killed | 0 of 2 | 0 of 2 |
| A session per child of the root | 1 of 2 | 1 of 2 |
| **The root's session** | 1 of 1 | 2 of 2 |

2,000 x 4 on 12 cores of a loaded machine then took 24 s with `collect`, and 17 and 55 s with the default, which took 16 and 18 s before. Its gets
need 9 to 10 s there. In the slow launch the table was completed before they ended, probably because the background transfer yields to gets for only 10 s.

Nodes behind ssh or agents still have a session each. A user who may not raise priorities was not measured with the new design.

## A warm `true`

Ms for one node on two cores, medians of 31 alternating launches. The causes are read from the code, not measured alone.

| Step | 0ba720e | 16ef2d8 | Cause |
|---|---|---|---|
| Until the admission | 1.65 | 2.88 | The launcher forks a relay, which follows a new root |
| Prepare | 0.59 | 1.05 | The program is checked on a spawn thread again |
| Start to end | 2.02 | 2.84 | No standby rank, store or listener |
| Outside the launcher's clock | 2.55 | 3.81 | The launcher waits for the relay's exit |
| Whole command | 6.76 | 10.79 | |
