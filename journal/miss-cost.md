# The cost of a get that misses

## Problem

A streamed get that missed cost about 140 us of CPU time on the test VMs, against 18 us per value in bulk ([auto-fence.md](auto-fence.md)).
It passed four daemons, three of which stored the record, and every hop waited for a timer.

## The limit

A blocking reader must sleep and wake once, and its record must be written to new memory and read. A program that does only that, with 192 parents
of 64 readers each in lockstep, takes **20 us** per read on the local machine. Two encrypted hops add about 7 us there.

## Method

The **model** is 192 x 64 on 11 CPUs of a loaded machine, patched to keep 2 copies and never to pull the table. That gives 24 gateways with 12 links each.
A miss costs the CPU time of a launch with 64 scattered reads, less that of one with none, divided by the reads. Launches of one build differ by about 10%.
The **simulation** is the protocol on the unit tests' mesh, without CPU time. The **rig** is 2,000 x 64 on 250 two-core VMs.

## Changes

| Change, cumulative | Model, us per miss | Its own effect |
|---|---|---|
| Before | 74, 77, 65 | |
| Only gateways hold copies, and a group has up to 512 ranks | 73, 82, 67 | None here, because the holder's gateway soon had everything cached. It removes a hop from `sparse`, and most links for copies |
| Batches follow counts; relays forward without storing; counting mailbox | 65 (one launch) | Not measured apart. Frames had only 15 records |
| Frames of up to 256 KiB; no allocation per fetch; timeouts restart at progress | 47 (one launch) | 25 to 35 records per frame on a machine |
| Keepalives from relays | | 1,440 links instead of 1,750 to 4,000 |
| A longer timeout for a gateway on the same machine | **52, 49, 45** | 2,000 x 1 on 11 CPUs: gets 2.7 instead of 4.5 s, 1,100 instead of 7,200 further links |

The **sparse directory** ([earlier design](not-landed/store-misses.md)) does not apply to so few ranks, and its gain was not measured again. It now has a
fixed size of 64 KiB and leaves the stale bits set. So a hit in the fenced directory costs nothing more, and an older library that ignores it only asks again.

An idle 32-core machine, unpatched, three alternating launches:

| | Before | After |
|---|---|---|
| 256 x 64, 32 scattered reads: gets | 1.47, 1.41, 1.33 s | 0.95, 0.95, 0.93 s |
| That, CPU time per read; largest daemon | 76 us; 40 MB | 53 us; 26 MB |
| 256 x 64, `sparse`: gets | 0.67, 0.68, 0.68 s | 0.53, 0.55, 0.51 s |
| 2,000 x 1, `sparse`: gets | 0.98, 1.04, 1.01 s | 0.79, 0.77 s; the third launch found no free port |

## Batches

Simulated time per dependent read, and frames per miss. The first row is a cluster with a core per rank.

| Job | Timers | Counts | Counts per hop (kept) |
|---|---|---|---|
| 600 x 64, 30 us per link, 2 hops | 4,023 us; 0.52 | 703 us; 0.59 | **184 us**; 0.86 |
| That, with 0.5 ms between a rank's reads | 4,291 us; 0.72 | 1,710 us; 0.71 | 811 us; 1.27 |
| 1,024 x 32, 4 nodes per machine, 750 us per link, 1 hop | 7.8 ms; 0.74 | 8.5 ms; 0.58 | the same |
| 1,600 x 32 likewise, 2 hops | 11.8 ms; 0.72 | 21.7 ms; 0.49 | 12.1 ms; 0.66 |

A single reader took 2.5 ms per read in all three, which is the delay of its links.

## On the rig

One set of VMs before and a slower one after, so only the shares compare. The second build lacked the last column above.

| Median VM | Before | After |
|---|---|---|
| `sparse`: gets | 0.94, 0.97 s | 0.95, 0.81 s |
| That, CPU seconds of ranks, daemons, tunnel | 0.37, 0.68, 0.22 | 0.34, 0.41, 0.21 |
| That, median get | 2.9 ms | 12 ms |
| Largest daemon in `sparse` | | 39 to 41 MB |
| 150 scattered reads, never pulling: gets; per miss | | 5.0 s; 88 us, of which ranks 36, daemons 35, tunnel 17 |

**The goal of a third of the CPU time is missed, and the job is no faster**, because the slowest VMs decide. Their hosts steal over half of their time:
the 150 reads took them 13.4 s. A single reader there needs 11 ms per read although its VM is otherwise idle, probably because each wake-up of a CPU waits for the host.

Such a VM also serves 141 MB to its neighbours, by my estimate a fifth of its work. Readers now avoid a holder whose excess latency has added up to the cost of
a new link (`SlowPeerDetector`). That works in simulation. On the rig it showed no gain: the median VM took 0.70 to 0.80 s for `sparse` and 5.5 s for 150 reads, the last one
2.3 to 2.8 s and 20 s, as before. The slowest VMs still spent 5 to 9 CPU seconds in their daemons. Whether they were avoided was not recorded.
The gets of `sparse` at 16,000 x 8 took 1.5 s on the median VM and 6.0 s on the last.

## Hedges under overload

2,000 x 1 with 24 scattered reads once did not finish in 140 s on a very busy machine. On 3 CPUs that job reached about 45,000 links and lost most of its nodes: each hedge opened
a link, whose handshake outlasted the timeout. With exponential backoff it finishes after 38 s of gets and 31,000 links, and loses no node. That is still three times the links of a launch
without gets.

Three rules now bound them:

| Rule | Its own effect, in unit tests |
|---|---|
| A group fails over to its next node, which then replaces the gateway, and after that to the backup | With a paused gateway, one of seven members sends to other machines, instead of all |
| A gateway avoids a silent relay by a step of the next lower digit | No new link, instead of one per holder behind that relay |
| Hedges go to the backup only if the silent peers outnumber those that answer, instead of from four on | With a quarter of 1,024 nodes silent, the backup sends under a tenth of the values' bytes, instead of 45% |

Under the old threshold the backup had served 135 MB in a launch of a million ranks without faults.

With real processes the gain is smaller. 384 x 1 on 0.4 of a CPU had opened 1,154 and 1,135 fetch links after 40 s, against 1,739 and 2,016; no launch had finished. 1,000 x 1 on two loaded CPUs opened 9,342 links
of all kinds, against 9,069, 10,274 and 9,917, and 7,261 with a single read. The job of 2,000 nodes was not repeated.

The backoff costs a mass failure time. At 256 x 2, the survivors of a random three quarters read every value after 4.5 s instead of 2.3 s, one launch each.
With 5% of the daemons paused, 20 reads took 0.4 to 1.1 s instead of 0.4 s.

## Wrong guesses

- I expected a few frames per round from counts alone. Frames of 64 KiB split each round in two, and timeouts split it further on a loaded machine.
- Reading the clock costs a rank 1.3 us after each context switch. A deadline in the mailbox avoided that, but let another rank block a get. A deadline that the
  rank kept expired while it slept, which added 12% to the context switches. The rank reads the clock again.
- The first node of each group was its gateway, so the loss of every fourth node took all copies. The position is now pseudorandom.
- False suspicions were thought to be free. A gateway that waited for a slow peer was suspected by all of its nodes, and each opened links to other machines.

## Not built

| Idea | Why |
|---|---|
| Predicting a rank's misses from its neighbours' offsets | They all miss the same offset in the same round, so nobody is ahead. Grid neighbours are about 130 of a node's 900 misses in `sparse` |
| Pushing popular values | A push costs a third of a miss, so it pays for about 300 values of Zipf(1). At most 11% by calculation, and most of them are read before they are known to be popular |
| Timeouts three to four times as long | 13% less CPU time in the model, and no shorter gets. Every drop in the number of readers costs a timeout |
| Caching every relayed record | Of 150 scattered reads it saves a quarter of the bytes, for 118 MB of new memory in each gateway |
| Allocating a node's first 2 MiB during the fence | About 50 ms on the rig by calculation |

## What stands in the way

The model's profile has the ranks' sleep and wake-up at 15 us, encryption, copies and TCP at 7, the first touch at 2, and about 10 in daemon code of which no function
has 0.5 us. That last part is cold caches, once per wake-up of a daemon, so only larger rounds reduce it. Only a reader that names its ranks ahead
(`banyan_prefetch`) avoids the sleep.

A later profile of 150 scattered reads at 128 x 64 found no small gain either. The daemons have 57% of the samples: AES-GCM 5.7, copies 6.6, first touches 3.0, `malloc` and `free` 2.1, and the rest is spread.
Nor has the goal of 40 MB one. By calculation a gateway of eight nodes holds 17 MB of copies, and locally 9.4 MB of a daemon's resident size is the executable, which all daemons of a machine share.
Smaller groups would halve the copies, but double the links between machines and to the backup.
