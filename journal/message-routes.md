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

## First decision

digit4 stayed. digit8's throughput is within 15% of it (lower for 64 B, higher for 16 KiB), and digit4
needs fewer links: `get_max_link_count(64)` is 16 against 24. Each link costs two connections and a
share of the relay budget. On 64 VMs digit4 carries 8.8x the small messages of old, and 14x the large ones.

The cost is latency: the last of 64 nodes is three hops away, against two with digit8, and that
ping-pong took 8.2 ms (6.5 ms in another run) against 3.4 ms for both digit8 and old.

Only pow4 exceeded 3x, with 16 KiB messages, because it is slow on 16 VMs. The guess was that the mean
route gets longer with the node count. For small messages that guess was mostly wrong.

## Profile

With digit4 and 64 B messages on 64 VMs, the daemon had 19% of the core and the ranks 7%; 5% was idle.
The rest went to the kernel, the network's tunnel and the host (26% steal). A VM handled about 20,000 TCP
segments a second, the tunnel's included, at both sizes: the limit was packets, not hops or bytes. A daemon
woke for every frame and forwarded it at once, so more links meant smaller frames.

## Grid routes and pacing

A hop now replaces one digit of the node index itself, so every node relays equally much. A reply no longer
crosses the same relays as its request. Each row adds to the one before. One run of 1.6 s on one set
of VMs; 16 VMs (4 x 4) / 64 VMs (8 x 8).

| Change | 64 B (thousands/s) | 16 KiB (MB/s) |
|---|---|---|
| digit4 | 1,051 / 2,050 | 340 / 793 |
| Grid, large messages sent directly, and reused buffers ([client-library.md](client-library.md#bulk-streams)) | 1,102 / 2,235 | 419 / 991 |
| Records of 16 bytes instead of 40 | 1,214 / 2,279 | 466 / 1,077 |
| A busy link sends one batch per round trip | 1,402 / 3,011 | 417 / 1,022 |
| It stays busy for four idle round trips | 1,584 / 3,132 | 421 / 1,030 |
| Replies of all links leave together, every 4 ms | 1,873 / 4,194 | 434 / 1,052 |

| Tried on the fifth row | 64 B (thousands/s) | 16 KiB (MB/s) |
|---|---|---|
| Delivered records deferred for 20 ms instead of 2 | 1,515 / 3,065 | 417 / 1,010 |
| Three digits, and two for large messages | 1,397 / 3,026 | 319 / 922 |
| All messages sent directly, and deferred for 20 ms | 1,520 / 1,558 | 428 / 817 |

Two of these did harm on loopback. The fixed 4 ms halved the throughput (3.1 against 5.9 million/s), so the
delay became a factor times the smallest round trip times the busy links beyond two. Holding packets after
any burst of 16 frames slowed a halo exchange from 1.4 to 2.0 ms, so a link now first counts the packets of
one round trip without holding them (0.8 ms for both). On another set of VMs, 64 B:

| Factor | digit4 | 0 | 0.3 | 0.5 | 0.8 | 1.2 | 2 |
|---|---|---|---|---|---|---|---|
| 4 x 4 | 1,052 | 1,275 | 1,411 | 1,497 | 1,621 | 1,527 | 1,293 |
| 8 x 8 | 2,086 | 2,693 | 3,993 | 3,929 | 3,581 | 2,805 | 2,661 |

There a link needed 12 packets per round trip to become busy. With 4, and a factor of 0.3, direct links
on 16 VMs reached 1,878.

## Further attempts at the growth goal

A third set of VMs, one run of 1 s each, starting from commit b085b79. That commit also links a node
directly to all nodes less than the base away, for halos; 2ecf587 removes those links. 16 VMs have no relay.

| 64 B | Thousands/s, 16 / 64 VMs |
|---|---|
| b085b79 | 2,161 / 3,266 |
| Without the additional links (kept) | 2,196 / 4,481 |
| The same, and a stream's packet stays open until its link sends | 1,989 / 4,636 |
| The same, with `--window 96` instead of 8 | 3,422 / 6,869 |
| The same, with direct links to all 63 nodes and delays of up to 80 ms | 5,474 on 64 |
| b085b79 with a factor of 0.2 | 2,066 / 3,156 |

| 16 KiB | Thousands/s, 16 / 64 VMs |
|---|---|
| b085b79 | 32.4 / 67.8 |
| Delivered records return on the direct link | 34.0 / 60.5 |
| The same, deferred for 30 ms | 33.5 / 61.7 |
| Express links paced sooner and longer | 30.3 / 66.4 |
| `--window 64` | 41.6 / 95.0 |
| The same, and bulk links paced for up to 100 ms | 39.1 / 81.3 |

## Second decision

[message-pacing.md](message-pacing.md) later replaced this pacing; the grid stayed.

The grid, with a factor of 0.3. Small messages doubled at both sizes and large ones gained about a third, so the
growth is still 2.1x and the goal is missed. At 64 VMs a message takes 1.75 hops instead of one, the same
window is spread over four times as many nodes, and the slowest VM sets the pace: it was 2% idle when the
mean was 30%. Plain TCP grows 3.1 to 3.4x on these VMs.

One variant did grow 3.1x: a 4 x 4 grid on 16 VMs with `--window 128` (1,606 / 4,943). Direct links carried
2,366 there, so that ratio came from a slow small case, and it was rejected. With the default window the two
are equal on 16 VMs (2,166 and 2,125), and direct links save a hop.
