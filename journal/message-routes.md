# Message routes

On the tree, most messages between random nodes cross the root, so total throughput cannot grow with
the machines. The goal was 3x from 16 to 64 machines.

## Candidates

| Name | Route |
|---|---|
| old | the tree, in the previous implementation |
| tree | the tree, with the two lanes and the send ring that all of the following also have |
| siblings | the tree, with direct links between children of one parent |
| pow2, pow4 | each hop covers a power of 2, or of 4, of the distance between node indexes |
| digit4, digit8 | each hop clears one base-4, or base-8, digit of that distance |

Commit 5f7bd43 has all but old (`kRouteKind` and `kRouteBase` in `routes.hpp`); 8055088 removes the losers.

## Measurements

`banyan-traffic --cases ping_farthest,random,random_16k --duration-ms 1000`, with one node of three
ranks on each one-core VM, in builds that precede that commit. One run; each cell is 16 VMs / 64 VMs.

| Name | 64 B (thousands/s) | Growth | 16 KiB (MB/s) | Growth | Ping-pong p50, first to last node (ms) |
|---|---|---|---|---|---|
| old | 267 / 227 | 0.8x | 50 / 56 | 1.1x | 5.0 / 3.4 |
| tree | 386 / 198 | 0.5x | 56 / 51 | 0.9x | 5.5 / 3.8 |
| siblings | 916 / 880 | 1.0x | 221 / 208 | 0.9x | 4.9 / 3.0 |
| pow2 | 967 / 1,993 | 2.1x | 276 / 669 | 2.4x | 11.8 / 14.8 |
| pow4 | 752 / 1,777 | 2.4x | 117 / 505 | 4.3x | 17.0 / 25.7 |
| digit4 | 1,016 / 1,999 | 2.0x | 319 / 784 | 2.5x | 4.1 / 8.2 |
| digit8 | 870 / 1,866 | 2.1x | 336 / 879 | 2.6x | 4.4 / 3.4 |

Two more 64 B runs of 1.5 s gave 1,043 / 2,083 and 1,000 / 2,052 for digit4, and 955 / 1,976 and
943 / 1,966 for digit8.

## Decision

digit4 stays. digit8's throughput is within 15% of it (lower for 64 B, higher for 16 KiB), and digit4
needs fewer links: `get_max_link_count(64)` is 16 against 24. Each link costs two connections and a
share of the relay budget. On 64 VMs digit4 carries 8.8x the small messages of old, and 14x the large ones.

The cost is latency: the last of 64 nodes is three hops away, against two with digit8, and that
ping-pong took 8.2 ms (6.5 ms in another run) against 3.4 ms for both digit8 and old.

The growth goal is missed. Only pow4 exceeds 3x, with 16 KiB messages, because it is slow on 16 VMs.
A probable cause, not profiled: relays share their single core with the ranks, and the mean route gets
longer with the node count.
