> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/store-misses.md`; its commits and figures are not those of the product.

# The rank's and the store's share of a miss

## Problem

A streamed get that misses cost about 140 us of CPU time on the VMs (auto-fence.md). The floor outside the network is one sleep,
one wake-up and one copy into new memory.

A few VMs cannot run 128,000 ranks, and the directory's cost depends on that number. So the measured builds had a patch, not kept, that maps
1,024 ranks to a node and starts every 16th: 128 nodes then have 8,192 processes and the store of 131,072 ranks.

CPU ms of one VM with one core and 16 x 64 processes during the gets of `sparse`, by my estimate 12,000 misses:

| | Daemons | Ranks |
|---|---|---|
| Total | 1,247 | 786 |
| Faults in the directory; in ranks, also in the records | 141 | 188 |
| First touch of the records | 238 | |
| Futex waits | | 141 |
| `poll`, `sendto` and `recvfrom` on the session socket | not separated | 149 |

## Changes

**Mailbox.** A miss took the socket in both directions unless the daemon happened to poll, which it did every 1 ms during bursts. Now every miss
waits in the mailbox. The daemon reads it whenever a fetch completes, when the last rank of the node has missed, and otherwise four times per
latency of a fetch. With fewer than four fetches, each request still wakes it at once.

**Sparse directory.** A word per rank is 1 MB, of which 900 scattered ranks touch nearly every page, and each reader maps 16 pages per fault.
A job of 16,384 ranks or more now starts with a hash table of 64 KiB among the records. It doubles, and becomes the dense directory
instead of passing half of its size. A radix tree was rejected on paper: as many bytes, and three cache misses. A library of release 0.1.0 gets
the dense directory when it connects; its `banyan-bench` passed at 256 x 64.

## Results

Seconds from the fence's success until all ranks have verified `sparse`, alternating, 3 s apart. CPU time is the mean of three VMs in one
launch on 8 two-core VMs, which differ by up to 40%.

| Change, cumulative | 16 two-core VMs, 8 x 64 each | 8 one-core VMs, 16 x 64 each | CPU ms: daemons, ranks |
|---|---|---|---|
| Before | 0.55, 0.49, 0.40, 0.42, 0.44 | 2.19, 2.32, 2.05 | 355, 244 |
| Mailbox | 0.49, 0.39, 0.42, 0.37, 0.36 | 2.10, 1.44, 1.45 | 351, 232 |
| **Sparse directory** | 0.40, 0.40, 0.39, 0.35, 0.32 | 1.90, 1.71, 1.31 | 236, 191 |
| That, always with huge pages (not kept) | 0.37, 0.37, 0.40, 0.39, 0.41 | 1.48, 1.78, 1.42 | 266, 160 |
| Those, and 16 polls per latency (not kept) | 0.41, 0.42, 0.41, 0.41, 0.47 | 1.41, 1.36, 1.59 | 236, 148 |
| Or single pages on demand (not kept) | 0.44, 0.44, 0.40, 0.42, 0.40 | 1.82, 1.64, 1.71 | 239, 201 |

Together they gain 19 to 25%. Their separate gains are near the noise: the mailbox's shows in the times, the directory's in the profiles. The time
from the last read to the launcher's exit fell from 0.94 to 0.82 s on the one-core VMs.

Huge pages save the ranks as much as the unused half of the last one costs the daemon.

## What remains

Of the 162 ms of one VM's ranks, 52 are the futex wait with its context switch, 24 are faults, and 71 are user code, mostly the first instructions after the switch.
In `table`, 9.6 of the daemons' 14.8 CPU seconds clear huge pages, at 4.6 us per KB. That is the host's first touch, which no layout avoids.

Not built:

| Idea | Why |
|---|---|
| Handing the value over in the mailbox | A get's result stays valid, so each rank would copy it into new memory of its own |
| One futex call for many ranks | All of the daemons' futex calls take at most 30 of 365 ms, and the wake-ups in them would remain |
| Allocating the last extent in parts | At most 5 ms per node by calculation, 1% of a launch |
