# Message pacing

Random floods grew 2.1x from 16 to 64 one-core VMs; the goal was 3x ([message-routes.md](message-routes.md)).
"16 VMs" below is the median of the four disjoint groups of the 64, run at once. One after another they
were no faster (4.8 against 4.9 million/s). Each table is from its own set of VMs, with one run per cell, and
identical runs differ by about 10%. Cells are thousands of messages/s on 16 / 64 VMs.

## Cost model

Counters of the mean VM per second, with the previous pacing and the default `--window 8`:

| 16 / 64 VMs | 64 B | 16 KiB | Plain TCP, 16 KiB |
|---|---|---|---|
| Messages sent, replies included | 142,000 / 84,000 | 2,218 / 1,336 | |
| Express frames | 1,165 / 1,192 | 904 / 1,091 | |
| Bulk frames | | 1,391 / 990 | |
| Packets into the network's tunnel | 1,678 / 1,699 | 3,338 / 3,381 | 3,718 / 4,669 |
| MB sent | 12.8 / 17.1 | 30.4 / 18.8 | 80 / 72 |
| Credit demands | 0 / 0 | 2 / 11 | |
| Times that the daemon was scheduled | 4,268 / 3,981 | 2,881 / 2,680 | |
| Idle | 19% / 19% | 6% / 7% | 4% / 0% |

A fit gave about 155 us per packet and 8 ns per byte, so a packet costs as much as 19 KB. The packet rate
is the same at both sizes; packets per 16 KiB message rose from 1.9 to 3.2. Credit was not the cause.
Delivered records and replies took their own relayed frames, and about a third of the packets carried no
frame: both ends of a link connect at once in a flood, each then sent on its own connection, and no TCP
acknowledgement could join data.

The TCP reference already draws uniform destinations and blocks on a full socket. It has no replies and
a far larger window, so its 3.4x is a ceiling for saturated floods only.

## Small changes

Runs of 1 to 1.2 s. The second row is the base of the later ones.

| Change | 64 B | 16 KiB |
|---|---|---|
| None | 2,167 / 4,842 | 28.3 / 65.0 |
| Delivered records wait up to 200 ms for a bulk packet; packets stay open | 2,222 / 4,629 | 29.0 / 70.6 |
| CUBIC instead of BBR | 2,074 / 4,549 | 27.0 / 67.0 |
| `TCP_QUICKACK` off before each read | 2,123 / 4,705 | 28.9 / 71.4 |
| Send ring polled every 2 ms | 1,879 / 4,447 | 26.6 / 65.6 |
| The last three together | 2,047 / 4,403 | 28.4 / 70.3 |
| Those, and Nagle's algorithm | 945 / 1,362 | 22.1 / 47.8 |
| Those, and one direct connection per peer, unpaced | 1,052 / 1,540 | 31.6 / 88.8 |

## New design

- Both lanes are paced by the queueing delay of incoming batches (`lane_pacer.hpp`). The old pacer, removed in
  f893650, used the smallest round trip and left the bulk lane alone.
- The two ends of a held link share one connection and alternate.
- With a large backlog to all nodes, express packets use the direct bulk links. Only trees of up to 64
  nodes have those, so larger ones open no further link.
- Those trees have no bulk relays either, so 8 MiB of that budget became eager credit.

Runs of 2 s, and 1.5 s in the lower half. The factor is the share of the queueing delay added per link.

| Variant | Window | 64 B | 16 KiB |
|---|---|---|---|
| Factor 0.25 | 8 | 1,886 / 5,245 | 44.6 / 114 |
| Factor 0.5 (kept) | 8 | 2,083 / 5,751 | 41.7 / 107 |
| Factor 1 | 8 | 2,462 / 6,019 | 39.5 / 94.5 |
| Factor 0.5 | 160 | 3,135 / 8,980 | 42.3 / 136 |
| The same without early answers | 160 | 2,355 / 6,442 | 37.3 / 109 |
| Old pacer | 8 | 2,044 / 4,130 | 28.0 / 66.7 |
| Factor 0.5, two connections per link | 8 | 1,810 / 4,190 | 39.1 / 80.9 |
| Factor 0.5, the peer's interval ignored | 8 | 1,943 / 4,963 | 41.2 / 91.2 |
| Factor 0.25 | 64 | 4,302 / 9,237 | 46.9 / 136 |
| The same, express packets never on bulk links | 64 | 4,379 / 9,462 | 46.1 / 135 |
| The same, with bulk links and 64 MiB of eager credit | 64 | 4,065 / 11,154 | 45.5 / 174 |

Such short runs hide gains, because the rate includes draining the window. In the middle of the run, direct
links gave 13.1 against 11.3 million/s on 64 VMs, and 184,000 against 163,000/s for 16 KiB.

## Corrections

- The last row exceeds the memory bound, but showed that a pair of nodes which once ran out of eager credit
  stayed on grants. Queued fragments now use restored credit, after which doubling it changed nothing
  (13.7 and 13.8 million/s). That slowed a local incast from 2.6 to 1.8 million/s, so it is skipped while the
  receiving rank has a backlog (0.63 against 1.08 million/s on a loaded machine).
- On 16 VMs small messages switched between two direct connections for no gain. Without that: 2,635 for 2,083,
  on different VMs. This lowered the growth at window 8 from 2.8x to 2.2x.
- With answers delayed by at most 25, 12 and 7 ms, 16 KiB at window 8 reached 104, 118 and 125 on 64 VMs, while
  64 B at window 96 preferred 14 ms to 7 (13,391 against 12,282). The limit now follows the queueing delay.
- On a loaded loopback machine the 16 KiB flood lost 30 to 40%: the queue there is the CPU scheduler's. With the
  interval limited by the round trip, a quiet machine gives 178 for both old and new.
- The slowest VM's daemon sometimes took 38% of its core instead of 25%. The guess was the inbox's multimap, which
  became a list per source. That change was not measured alone.

## Result

[performance-history.md](performance-history.md#messages-and-barriers) has the later figures. The old code on the same
VMs, for 5 s:

| Window | 64 B | 16 KiB |
|---|---|---|
| 8 | 2,501 / 4,947 | 28.5 / 70.7 |
| 64 | 3,349 / 6,772 | 39.9 / 109 |

Peak throughput grows 3.1x and 3.2x, against 2.0x and 2.7x. With 64 B and window 8 the growth is still 2.2x. That
rate is the window divided by the round trip, which has 3.5 hops on 64 VMs and 2 on 16; the VMs are 20% idle.
Direct links were worse there (1,661, with the old pacer), because 3,072 messages cannot fill 63 of them.

The cost is in the incast's tail: on the VMs its p50 fell from 473 to 122 ms, but its p99 rose from 768 to 1,086 ms.
[message-fairness.md](message-fairness.md) has the cause and the fix.

## Further attempts at the growth

With 64 B and window 8, a VM of 64 was 26% idle, and no function took over 2.5% of the rest. By the cost model, 3x needs
a window of 3,072 messages every 23 ms. That is about 20 ms of work for the mean VM, and the VMs differ by 2x. Cheaper
messages would help 16 VMs more than 64. So only the pacing constants were varied. Medians of 3 or 4 alternating runs on
64 VMs, in thousands/s; each column is from its own set of VMs.

| Factor, smallest answer delay | Set 1 | Set 2 | Set 3 | Set 3: 16 VMs | Set 3: halo, all-to-all p50 (ms) |
|---|---|---|---|---|---|
| 0.5, 6 ms (kept) | 5,703 | 5,910 | 5,428 | 2,630 | 7.0, 41 |
| 0.5, 4 ms | | | 5,515 | 2,697 | 6.9, 38 |
| 1, 6 ms | 6,013 | 6,063 | | | |
| 1, 4 ms | | 6,438 | 5,796 | 2,870 | 8.6, 34 |
| 1, 9 ms | | 5,888 | | | |
| 2, 6 ms | | 5,725 | | | |
| 2, 3 ms | | 6,353 | | | |

A factor of 1 gains 3 to 9%, on 16 VMs too, so the growth does not change. It slows a halo exchange by a fifth and was rejected.

The rate at window 32 was below that at 24: near the threshold some nodes used direct links and others relays, which is
slower than either. A lower threshold only moves that dip (8 KiB: 6,388 for 8,651 at window 16). A wider hysteresis removes it.

| Direct links from / until a backlog of | Window 16 | 24 | 32 | 48 |
|---|---|---|---|---|
| 16 / 8 KiB | 9,246 | 10,165 | 8,892 | 13,461 |
| 16 / 4 KiB (kept, c1d040a) | 9,123 | 10,145 | 10,673 | 12,855 |
| 12 / 4 KiB | 9,091 | 9,602 | 11,243 | 13,042 |
| Never | 9,132 | 10,355 | 10,552 | 11,083 |

It gains 20% at window 32 and costs 4% at 48.

## Clock steps

The monotonic clock of a suspended or migrated machine steps relative to its peers'. The guess was that the pacer would take
that for a queue. A unit test showed the opposite: one direction's minimum delay fell at once and the other's aged by
0.5 ms/s, so their sum, the round trip, was clamped to zero, and both ends stopped pacing for 2,000 times the step.
A negative sum now restarts the link's minimum. A step below one round trip still ages away, within 2,000 round trips.

The mesh fuzzer found two more defects: corrupted pacing times overflowed, and a packet whose origin was its destination
made the search for a next hop loop forever. Both are now ignored.

## A resend after a pause

`test_repeated_pauses` once counted two resent frames with no fault but pauses. Its records were not kept, so the cause
is inferred. During a move to a shared link, the probe timer sent its probe on the new link after 1 s. A peer that
resumed from a pause could read that link first, and so report the old link's frames as lost. A unit test with a slow old
link gave the same resends. Probes now stay on the old link until it has answered or closed.
