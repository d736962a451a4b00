# Streamed fences

The [backup](fence-backup.md) has since replaced the repair and the background transfer that this describes. [Later](miss-cost.md), the copies moved to the gateways and batches changed.

## Problem

A rank of the `sparse` benchmark reads 33 values, but `collect` makes it wait for 262 MB. A stream
must succeed early, keep the visibility rules, and add no second bulk transfer.

## Decisions

- **The fence's transfer is kept, paused.** The 16 copies and their repair are urgent pulls, and the
  background is the ordinary pull. Only requests for single ranks are a new protocol, because the
  transfer's unit, a node's contribution, is 64 times what a miss needs.
- **Records carry their put order.** With prefixes of blocks, a small fence after a stream would leave
  a gap and have to stream too. Now the later put wins in any order of arrival. The field costs 4 bytes,
  and nothing with the benchmark's key.
- **Requests go to original holders only.** The success proves that they have the data, so no request
  is ever answered with "not here". Only the loss of all 16 needs a vote.

The sections up to "CPU-bound machines" describe the first design, and the later ones its replacement.

## Each mechanism's gain

140 x 8 ranks with 16 KiB values (131 KB per node, as at the target) on one 32-core machine with other
load; median of 3 alternating launches. The bytes vary by under 2%; differences in time under 0.3 s
are noise.

| | `sparse` | MB sent | `table` | MB sent |
|---|---|---|---|---|
| `collect` | 1.13 s | 2,587 | 1.32 s | 2,585 |
| **`stream`** | 0.71 s | 635 | 1.47 s | 3,104 |
| background does not yield | 1.30 s | 2,709 | 1.87 s | 2,865 |
| no read-ahead | 0.72 s | 595 | 1.83 s | 3,643 |
| dense readers do not start the background | 0.74 s | 636 | 1.43 s | 2,578 |

Without yielding, a stream gains nothing. The last row was a wrong guess: misses alone move the table
exactly once and are no slower here. The switch stays because the background later fetches whole blocks
anyway, so without it a node would store the table twice.

The protocols alone at 2,000 x 64, `sparse`, with 256-byte records and a simulated 1.5 ms round trip
(no bandwidth or CPU limit): the fence takes 34 ms and the gets 90 ms. A node has 1,088 misses and sends
3,220 frames for them; the busiest sends 3,481 in all, so rank 0's holders are no hot spot.

## Later fences

64 x 4 ranks after a 5 MB table; medians of 101 calls in ms, on the same machine:

| | Barrier | One rank puts 64 B | All put 64 B | Allreduce | Broadcast |
|---|---|---|---|---|---|
| `collect` | 4.0 | 4.2 | 6.3 | 4.9 | 4.1 |
| `stream` | 4.2 | 4.2 | 6.1 | 4.5 | 4.2 |

## What failed

- The first version paused the background when the root requested the stream. Offers overtook that
  request, and a test counted 17 copies. A node now pauses when it votes.
- Restored copies were late: a substitute pulled from a dead node whose offer it still had, until the
  stall check ran. A death now releases that node's requests at once.
- Read-ahead, the deferral of misses and the test for dense readers were sized for 2 KB values. On 64
  one-core machines (128 x 64, 32,000 B values), `table` took 13.6 s against 5.5 s with `collect`, and
  each daemon received and stored two tables. Read-ahead and deferral now scale with the value size, and
  sequential readers count as dense sooner. That run was not repeated, and the tables above precede the
  change. On 32 network namespaces with 50 MB/s links (64 x 16, 64,000 B values; two runs each):

  | | `table` | MB sent per node |
  |---|---|---|
  | `collect` | 1.79, 1.84 s | 64 |
  | `stream` before | 2.71, 2.76 s | 89 |
  | `stream` after | 2.26, 2.21 s | 76 |

  `table` is therefore still slower than with `collect`. Records that are fetched before the readers
  count as dense arrive again with their blocks.

## CPU-bound machines

At 2,000 x 64 on 250 two-core machines, `sparse` took 5.2 to 6.4 s against a goal of 2 s, and `table`
27 s against 14 s with `collect`. That run was not repeated after the changes below, which were measured
on one machine with other load.

**Dense readers.** A deferred miss was requested after a fixed time even while the transfer advanced.
It now waits until the transfer stalls. Readers also count as dense after sequential reads in 24
contributions. The protocols alone at 64 x 64, where a node lacks 3.36 MB:

| | MB sent per node |
|---|---|
| before | 4.07 |
| misses wait until the transfer stalls | 4.01 |
| and readers are dense after 24 contributions | 3.66 |

`table` at 80 x 16 with 32,000 B values on 8 cores, two launches each:

| | Time | MB sent |
|---|---|---|
| `collect` | 3.00, 2.18 s | 3,258, 3,261 |
| `stream` before | 3.90, 3.31 s | 3,765, 3,804 |
| `stream` after | 2.65, 2.70 s | 3,622, 3,628 |

**The pause.** A node resumed the background 1 s after its last miss, even if slower nodes still had
misses. The pause is now 1 s per 64 MB of table. `sparse` at 64 x 16 with 140,000 B values on 2 cores:

| | Time | MB sent | The job's end |
|---|---|---|---|
| 1 s | 13.1, 12.6, 10.4 s | 3,913, 8,070, 6,083 | 0.4, 3.6, 10.0 s |
| 2.2 s | 5.9, 9.8, 19.9 s | 3,747, 3,743, 7,811 | 0.6, 1.0, 7.3 s |

The job's end is slow in exactly the launches whose bytes show that the background ran. The longer pause
does not always prevent that, and three launches do not establish a gain. A node cannot tell from its own
misses that other nodes have finished reading.

**No gain:** delaying batches by 4 ms while 16 fetches are pending. The gets of `sparse` at 80 x 16 took
0.06 to 0.09 s with it and 0.06 to 0.08 s without, so it was dropped. It was not tried where packets are
expensive.

## The gets on real machines

At 2,000 x 64 on 1,000 one-core VMs the gets of `sparse` took 1.8 s of 3.55 s.

**The model.** With 16 copies, any 125 consecutive nodes hold the table. So 128 nodes on 64 one-core VMs
with one copy have the target's hops, links and load per machine. These experiments also drew the Zipf
peers from 128,000 ranks, modulo 8,192. The model is optimistic: relays merge more requests, and the
slowest of 64 machines is faster than the slowest of 1,000. The first design takes 1.2 s in it.

**The roofline.** A machine has about 2,200 misses, in up to 28 dependent rounds. Their 4.5 MB cost 63 ms
per hop at the median 71 MB/s. But a rank has one miss outstanding, and 128 of them spread over 3 hops, 2
directions and 26 links leave nearly every request and reply alone in its packet. The profiles imply about
0.1 ms for each packet sent or received. So the number of links matters more than the number of hops.

Seconds for the gets, three alternating launches. Each table is another set of VMs.

| Routes | Links | No delay | Batches wait 30 us per pending fetch |
|---|---|---|---|
| Powers of two between nodes | 26 | 1.18, 1.05, 1.14 | 1.05, 0.95, 1.00 |
| 2 hops, each node with its own links | 30 | 1.19, 1.17, 1.08 | |
| 1 hop, one gateway per machine | 63 | 1.41, 1.23, 1.35 | 1.36, 1.28, 1.39 |
| **2 hops, one gateway** | 15 | 0.86, 0.94, 0.95 | 0.73, 0.72, 0.98 |
| 3 hops, one gateway | 9 | | 0.82, 0.86, 0.74 (10 us; 2 hops: 0.82, 0.83, 0.76) |
| 8 nodes on each of 16 VMs: powers of two | | 3.80, 3.09, 3.21 | |
| There, each node with its own links | 120 | | 3.37, 3.84 |
| **There, one gateway** | 15 | 1.88, 1.67, 2.53 | 1.64, 1.65, 2.42 (20 us, local ones 10 us) |

The direct route, with the fewest hops, is the slowest of the gateway routes. Single changes to the bold
row with its delay:

| Change | Gets | Packets sent | |
|---|---|---|---|
| None | 0.81, 0.62, 0.76 | 1,168 | |
| Ranks post misses in shared memory | 0.80, 0.69, 0.72 | 1,179 | kept; the rows below include it |
| The daemon polls every 3 ms, not 1 ms | 0.68, 0.68, 0.69 | 1,178 | not kept: it slows fast networks |
| A batch waits for its peer's answer, with half the delay | 0.76, 0.67, 0.65 | 965 | kept |
| A relay also waits until it has all replies for a peer | 0.69, 0.65, 0.58 | 986 | not kept: no gain in the combination below |
| The delay stays long in the last rounds | 0.66, 0.80, 0.57 | 905 | kept |
| `TCP_QUICKACK` off after each read | 0.69, 0.64, 0.66 | 1,130 | not kept: 4% fewer packets for a system call per read |
| The daemon runs with `SCHED_BATCH` | 0.72, 0.66, 0.68 | 1,143 | not kept |
| The store allocates extents (half the page faults) | 0.81, 0.60, 0.67 | 1,118 | kept |

No single row is beyond the noise. The mailbox was expected to save 0.1 s, and left the 11,000 context
switches per machine unchanged: each woken rank preempted its daemon. `SCHED_BATCH` for the ranks stops
that. Two launches each, because one VM was unresponsive during the first round:

| | Gets | Context switches | 8 nodes per VM, three launches |
|---|---|---|---|
| Sockets | 0.73, 0.70 | 11,900 | 1.84, 1.36, 1.46 |
| Mailbox | 0.74, 0.89 | 12,200 | |
| Mailbox, ranks with `SCHED_BATCH` | 0.63, 0.64 | 9,900 | |
| All changes but the relay's wait, over sockets | 0.57, 0.64 | 7,900 | 1.39, 1.37, 1.34 |
| The same with the mailbox | 0.56, 0.55 | 8,000 | 1.14, 1.15, 1.07 |
| That, with the relay's wait | 0.65, 0.52 | 8,000 | |

The kept combination against the first design: **0.58, 0.59, 0.55 s** against 1.18, 1.19, 1.20 s, with
8,200 context switches instead of 17,600, and 780 packets sent. With twice the delay and half the wait for
an answer it took 0.68, 0.62, 0.71 s.

The median machine is then busy for 0.4 s, and the slowest nearly throughout. An earlier profile, at 0.5 s,
had 0.17 s in the daemons, 0.08 s in the ranks, 0.12 s in the tunnel, and the rest in no sample. No
function of the daemon has more than 4%.

Not kept, for 8 nodes per machine (512 x 64 with 4 copies on 64 VMs), as none gains beyond the noise
without a loss at 2 nodes:

| | Gets | At 2 nodes per machine |
|---|---|---|
| **Unchanged** | 2.09, 2.23, 2.04, 2.23 | 0.54, 0.59, 0.48, 0.50 |
| Batches within a machine wait too | 2.21, 1.81, 1.78, 2.09 | 0.58, 0.54, 0.66, 0.60 |
| Copies are held by the gateways | 2.04, 2.25, 2.18, 1.88 | |
| Two gateways per machine | 2.35, 2.28, 2.82, 2.67 | |

## The fence

A node now pulls its copies when it enters, not when the root has seen all enter, and connects to the
background's 20 neighbours only when that starts. That alone gained nothing. What did: a holder sends a
copy of up to 256 KiB without an offer and a request for each slice. 128 x 64 with 16 copies on 64 VMs:

| | Last entry to success (s) |
|---|---|
| First design | 0.21, 0.15, 0.14 |
| Copies start at the entry | 0.23, 0.21, 0.13 |
| **And need no offer** | 0.10, 0.08, 0.06 |

More copies were not built. 32 would shorten no route at 2 nodes per machine, and by the table above cost
about what their fewer links could save.

## Dense readers and the background

- **Sequences are tracked per reader**, so `table` counts as dense at its second get. Read-ahead pulls
  whole contributions, which the background then skips. The protocols alone at 64 x 64 send 3.54 MB per
  node for 3.36 MB of values, against 3.66 MB before.
- **The background starts after a vote** in which each node has had no miss for 1 s or has dense readers.
  It can no longer start while slower nodes still read, which is what made the job's end slow.
- **A rank's end pauses it.** 48 nodes on 2 cores, whose ranks exit 0.5 s into the background, end in 0.68,
  0.66 and 0.95 s, against 0.44, 0.37 and 0.53 s with no background and a quarter less memory to free.

`table`, seconds until all ranks have verified. Two copies give small jobs about the target's share of
copies in the table.

| Job | `collect` | `stream` | MB sent per node |
|---|---|---|---|
| 128 x 64 on 64 VMs, 131 MB, 2 copies | 5.13, 4.67, 4.07 | 4.88, 3.91, 3.75 | 130.8, 132.3 |
| 256 x 64 on 32 VMs, 34 MB, 2 copies | 5.24, 4.60, 5.52 | 5.68, 5.11, 5.39 | 34.0, 34.5 |
| That, 16 copies | | 5.38, 5.35, 5.63 | 34.4 |

With 16 copies in the first job, an eighth of the table, `stream` was 0.4 s slower than `collect`. In
the unmodified launches of `docs/performance.md`, where copies are a sixteenth, its median is 13% slower
with 1% more bytes. Its fence takes 0.35 s there before any other data moves; why the rest varies from
2.6 to 3.7 s was not found.

At first no relay forwarded a read-ahead, because a callback was not set, and the only test had every
holder one hop away. Behind a gateway, one reader of 4,096 ranks missed 1,948 times in 11 simulated
seconds; now under 128 times in under 0.9 s. The launches in this file precede that fix.

The simulator (`stream`, seed 13106) then found too many connections in a job with many subset fences.
Nodes pulled copies even of empty contributions, and both ends of a link connected when the background
started. Nodes that wait for the root's request now pull only the owners that it names, and one end of each
link connects when it votes. Seed 21407 then showed that routes and copies dialled some pairs from both
ends; now the higher node always dials. Every subset still has its own links, so a job with hundreds of
streamed subsets approaches a full mesh.

That is open: seed 40739, one of 9,000 further schedules, has 800 subsets and no fault, and passes the
simulator's limit with 1,147 connections; `collect` opens 922 there. Streaming in at most 16 sets of nodes
changed nothing. A lower cap would end streaming after a few shrinks, so none is kept.
