# What grows with the job

## Problem

Only the node table may make a node's costs grow in proportion to the job. From 2,000 x 64 to 16,000 x 1 on 250 VMs, the commit grew from 0.9 to 2.1 s and the preparation from
0.7 to 2.7 s. Those VMs then have eight times the daemons, so a constant cost per daemon grows alike. `banyan-simulate --case growth` separates the two.

## Per node

| Cost | 2,000 nodes | 16,000 nodes | Now |
|---|---|---|---|
| Host names in the job's spec, computed | 20 KB | 160 KB | One entry per run of consecutive names |
| Most bytes that a node sends without the table: host names in its first child's assignment | 136 KB | 301 KB | Likewise; 90 and 112 KB, with fewer reads too |
| `HolderRing`'s arrays over all nodes, computed | 24 KB | 192 KB | 4 bytes per gateway |
| Heap in the simulator, mean, the simulator's own included | 196 KB | 439 KB | 168 and 311 KB with the smaller ring; 161 and 248 KB with runs in the routes |
| `block_ranges` of a streamed table that may fit the store | 10 KB sent | 81 KB sent | See below |
| Links, mean, with one node per machine | 36 | 44 | |

A cold `true` on 2,000 local nodes of a loaded machine sent 78, 74 and 78 MB on loopback, and 6355b8a3, alternating with it, 131, 138 and 134 MB. That includes the fewer links of
streams and the handshake below. The payload is 57 to 60 MB.

What still grows:

- **The node table** has 10 bytes per node, and 38 with one node per machine. It is 40 MB of that payload, so the goal of 40 MB with headers is missed. Eight of the ten bytes are
  the random incarnation. Deriving it from the slot would give two daemons of one slot the same identity, in callbacks, links and exit reports. That saves a daemon about 0.2 ms
  at 16,000 nodes, and was not tried then. It now has 4 bytes per node ([spawn-shortcut.md](spawn-shortcut.md)).
- **The holder ring's list of gateways**, 4 bytes each. The case later caught two further lists of 8 bytes per group, at 507 KB of heap; the routes now keep runs.
- **`block_ranges`**, unless the table exceeds every store, as it does at a million ranks on the test machines. Sorting them was a fifth of the simulator's time at 16,000 nodes.
- **Irregular host names**, and `SLURM_STEP_NODELIST`, for which a daemon expands the list once.

The output window and the eager allowance are totals divided by the node count. They stay: they shrink, and bound the memory of the root and of a receiver. A node may exceed its
output window by one read of up to 64 KiB.

## A job whose ranks all fail

Ranks that fail in no order take the dead set through one range per four ranks, and a daemon encodes each version for each of its ranks. The root rebuilt two such sets per report.

Sharing one encoded set among a node's ranks would leave the copies in the ranks, and a bitmap would change the rank protocol. Batching keeps the set from fragmenting instead:

- After a node's first report, the next waits 60 us per node of the job, and at least 20 ms.
- After an announcement, the next waits 100 us per range of the dead set, between 50 ms and 1 s.
- A union merges only the ranges that the added set spans.

A first death is not delayed. Simulated, with 64 ranks per node that fail at random within 1 s; the three changes together:

| Nodes | Ranges that one rank is sent, before and after | Frames from the root's children | CPU time of all processes |
|---|---|---|---|
| 500 | 107,268; 12,909 | 41,377; 30,816 | 3.0 s; 0.9 s |
| 2,000 | 427,283; 17,002 | 142,545; 34,735 | 48.9 s; 3.8 s |
| 16,000 | not run; 15,005 | 59,239 | 27.3 s |

Each job ended within 0.2 s of virtual time after its last failure, with a reason of one line.

## Constant costs

| Cost | Finding | Change |
|---|---|---|
| A daemon that runs `true` takes about 16 ms of CPU time among 1,000 on a loaded machine | A third is OpenSSL, and 13% page faults | None; removed-mechanisms.md has the earlier attempts |
| A link took nine packets until its first frame was acknowledged, and a packet costs a VM 0.1 ms at each end | Four were bare acknowledgements | `TCP_QUICKACK` is off during the handshake: six packets. It is then on again, because a delayed acknowledgement could stall a burst in the first window |
| 8 x 64 `sparse` took 8 to 10% more CPU time than 6355b8a3 | The PMIx audit module added 10 page faults to the 48 of an empty rank, and 25 system calls | No RELRO, and its variables share one page: 4 faults. The gain in time was below the noise of the loaded machine |
| The check of each participant in `/proc` | Two reads per rank in this job, as in 6355b8a3, and a third for a quarter of the ranks. All of the daemon's `openat` calls take 1.7% of the job, against 1.1% | None |
| One `true` takes 12.1 ms of CPU time, against 11.0 | 65 more page faults in a larger executable, and 68 more system calls, half of them lookups of MPI parameter files. No function has over 1.1% | None |
| A daemon takes 0.25 to 0.5 ms more than in 6355b8a3 | About 30 more page faults, and 50 more system calls: one more listener, socket options, random names and the starvation guard | None |

## On 250 VMs

Seconds, with one launch per row unless it says otherwise.

| Job | Commit | Prepared | Started |
|---|---|---|---|
| 2,000 x 64 `true`, 6355b8a3 | 0.99 | 1.37 | 2.65 |
| The same, now | 0.84 | 1.11 | 2.25 |
| Without a backup | 0.88 | 1.21 | 2.49 |
| With `collect`, so without early links | 0.82 | 1.15 | 2.47 |
| With radix 16 | 0.92 | 1.20 | 2.38 |
| 16,000 x 1 `true` | 1.75 | 3.08 | 3.71 |
| 16,000 x 8 `sparse` | 1.55 | 2.6 | |
| That, with 96 dead and 320 slow nodes | 4.12 | 5.45 | |

All ranks of 16,000 x 8 failed and the job ended within 5.9 s, with one line from banyan. A million failing ranks ran only in the simulator.

I had guessed that a stream's early links delay the prepare vote, as they did on 24 VMs. Commit ffa38ca6 could open them 200 ms later. That prepared `sparse` after 1.13 and 1.35 s, against 1.28,
1.35 and 1.27, and verified it after 8.8 and 6.1 s, against 6.8, 6.8 and 6.0. It was removed.

What stands in the way:

- **The preparation** takes 0.3 s without those links too, on machines that are mostly idle. With one daemon per VM it took 0.19 and 0.45 s. The likely cause, not traced, is the first contact
  on each link of the control tree, which can open only after the commit. Preparing and starting the first job along the spawn tree [avoids that](spawn-shortcut.md).
- **The ranks' start** takes 0.4 s on the median VM, 69% of it in the ranks' own processes and 17% in daemons. The slowest tenth takes 0.8 s, and its host withholds 30% of its time.
