# Fairness at a busy receiver

## Problem

After the [pacing](message-pacing.md) changes, the incast's p99 on 64 VMs was 1,086 ms with a p50 of 122 ms, and the local Zipf
flood's p99 had gone from 131 to 426 ms. The floods are closed loops of 196,000 messages, so at 0.55 million/s equal service would
give every sender 360 ms. The guesses were the pacing, the larger eager allowance, and reading one buffer per link at a time.

The mean latency by source node showed two classes, about 200 and 720 ms, whose members changed from run to run. Without pacing
both remained. Queued fragments used restored eager credit only when an `EagerRelease` arrived that reported no backlog. A node
whose last release reported one had nothing eager in flight, so no further release came: its 256 KiB stayed idle, and it had only
its share of the grants, about 33 KiB. A Zipf flood of 4 s starved one probe for 3.1 s.

## Variants

Medians of three alternating runs on 64 VMs: p99 in ms, and thousands of messages/s. Each block is from its own set of VMs.
The rates follow the speed of one VM, which varied by up to 2x between runs.

| Variant | Incast | Zipf | Incast, 32 ranks a node | Zipf, 32 ranks a node |
|---|---|---|---|---|
| Before | 1,336; 664 | 867; 2,318 | 3,126; 266 | 1,910; 978 |
| A: a grant also spends the node's idle eager credit | 562; 659 | 433; 2,795 | 1,842; 373 | 955; 1,654 |
| A and B: while other nodes await grants, eager credit is spent only then | 464; 610 | 489; 2,400 | 1,014; 292 | 1,577; 1,147 |
| The same, only if the rank has unread data | 473; 625 | 602; 2,195 | 1,105; 314 | 1,433; 1,282 |
| | | | | |
| Before | 1,269; 637 | 729; 2,363 | | |
| A | 729; 469 | 323; 3,209 | | |
| C: the inbox stores fragments in chunks | 978; 562 | 882; 1,807 | | |
| A and C (kept) | 515; 621 | 404; 2,710 | | |
| C, restored credit always spent at once | 602; 504 | 328; 3,154 | | |

The columns for 32 ranks are means of two runs with `--window 1`. Locally, on a loaded machine, medians of four runs:

| Variant | Incast | Zipf |
|---|---|---|
| fc1fe10 | 249; 1,334 | 449; 3,035 |
| Before | 206; 2,532 | 219; 4,815 |
| A | 239; 1,435 | 219; 4,732 |
| | | |
| Before | 182; 2,680 | 352; 4,593 |
| C | 169; 2,762 | 453; 3,894 |
| A and C (kept) | 101; 2,856 | 136; 5,241 |
| The same, unless the grant reports a backlog | 160; 2,908 | 208; 4,906 |
| C, restored credit always spent at once | 108; 2,513 | 116; 5,322 |
| A, B and C | 94; 2,945 | 159; 4,931 |

A alone halved the local incast's rate: more fragments waited in the inbox, and their two allocations each took half of the daemon's
time. C (ddbacb0) removes that cost, and gains little without A (ac0f222).

B (9f3e163, removed in a446c0e) is almost perfectly fair: without A's credit, all but the receiver's node had mean latencies of 314 to
372 ms. But the 2 MiB of grants are less than a paced round trip's worth of data, so Zipf lost half of its rate; with A, still up to a third.
Always spending restored credit needs no flag at all, but lost 12 to 19% of the incast's rate. Never spending it, as before the pacing
changes, let the receiver's node and its neighbour take 60% of the rate (p99 1,013 ms).

## Result

c496fe2 against c1d040a, alternately; the median and range of the p99, and the median rate.

| | Incast before | After | Zipf before | After |
|---|---|---|---|---|
| Local, 5 runs | 301 (192 to 384); 2,554 | 143 (99 to 159); 2,638 | 377 (153 to 481); 3,756 | 182 (164 to 228); 4,138 |
| 64 VMs, 3 runs | 1,247 (1,226 to 1,314); 423 | 716 (634 to 882); 469 | 148 (140 to 291); 3,920 | 271 (143 to 358); 3,331 |

The incast's p50 is now near its mean, so it rose: from 12 to 77 ms locally, and from 213 to 397 ms on the VMs. On that last set
Zipf gained nothing and may have lost; on the three sets with a higher p99 before, it gained. Nodes that are adjacent to the receiver or
have a direct link to it still get more than their share.
