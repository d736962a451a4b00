# Streamed fences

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
