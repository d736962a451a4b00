# What a bad host costs

## Problem

The target launch has 0.6% dead hosts and 2% that start up to 3 s late. Those should delay the commit by the delay of the slowest host that is kept, and at most
0.5 s more. Simulated with agents and serial spawns of 50 ms, 16,000 nodes and 128 spares took 15.8 s instead of 0.7.

## Causes and changes

| Cause | Change |
|---|---|
| A daemon whose spawn was refused returned all of its hosts, and the root spawned each itself, ahead of its own subtrees. | It returns that host only. It returns all once three hosts have failed and it has started no other. The root spawns subtrees first. |
| After a bad host, its neighbour got the same subtree. A rack of 64 dead hosts was tried in turn. | A run that has been released twice is halved. |
| Each callback restarted the 0.8 s that the root waited for a hung host, so no slow host was ever replaced. | The wait starts once, when the spares suffice. It lasts two typical spawns, between 0.3 and 0.8 s. |
| A callback waited 25 ms at each ancestor whose subtree had a hung host. | The 25 ms are the minimum between two reports. |
| One slow host raised the mean latency, and so the time until the next child was overdue. | A sample counts with at most that timeout. |

The changes were measured together. Milliseconds until the commit, simulated with a one-way delay of 0.5 ms, one seed per figure:

| Launch | Healthy | Before | After | Slowest host that was kept |
|---|---|---|---|---|
| 2,000 nodes, 16 spares, 12 dead | 571 | 2,216; 1,865 | 1,041; 988 | |
| The same, and 40 slow | 571 | 4,190 to 5,115 | 3,364 to 3,737 | 2,781 to 2,964 |
| That, with 64 spawns at a time | 110 | 3,859; 3,883 | 3,082; 3,042 | 2,950; 2,922 |
| 16,000 nodes, 128 spares, 96 dead, 320 slow | 725 | 15,820 | 3,791 | 2,991 |
| 2,000 nodes, 64 adjacent hung hosts, six positions | 618 | 1,418 to 2,542 | 917 to 1,138 | |
| The same, refusing | 618 | 1,418 to 42,916 | 917 to 1,240 | |
| 200 nodes, 40 spares, 40 slow | | 3,886 | 1,310 | |

Over 60 seeds of 1,000 nodes, dead hosts alone cost 344 to 591 ms with serial spawns, and over 500 ms in four seeds; with slow hosts too, the excess was at most 299 ms. A shorter
wait would meet the goal, but replace healthy hosts of a busy machine more often. Adjacent dead hosts cost up to 0.62 s. At the target the slow hosts outnumber the spares that are left, so their 3 s remain.

On 250 VMs, one launch of 1,984 nodes with 12 dead and 40 slow ones committed after 3.51 s. Healthy launches there took 0.84 to 1.56 s. 16,000 nodes with 96 dead and 320 slow ones took 4.12 s, against 1.55.

## The last wait

When the slow hosts outnumber the spares, the spares suffice only after seconds, and the wait of two spawns then followed. It protects healthy hosts that are a little late, which by then none is.
It now starts when 99% of the needed daemons have called back. Simulated with 489 hosts of 33 nodes, 137 spares, 96 dead and 320 slow nodes, over eight seeds:

| | Commit, ms | Slowest kept delay | Spares used |
|---|---|---|---|
| Before | 3,629 to 3,804 | 2,923 to 2,995 | 97 to 108 |
| After | 3,330 to 3,504 | 2,613 to 2,965 | 125 to 132 |

The commit follows the last callback that it needs by 33 to 45 ms. The 0.5 to 0.7 s beyond the slowest kept delay are that host's position in the spawn schedule, as in a healthy launch.

## Hosts with several nodes

The test machines emulate 8 or 64 nodes each, and a fault of a machine hits all of them. Subtrees began anywhere in a host, so each of its nodes was tried from another host, one after
the other, and every attempt on a slow host ended later. Subtrees now begin at a host's first node, and the schedule counts hosts. The host's other nodes go to its second daemon if the first is
overdue, and then stay there for 5 s. Milliseconds until the commit, range of 16 seeds, with the changes above in both columns:

| Launch | Before | After |
|---|---|---|
| 2,000 nodes, 8 per host | 571 | 570 |
| One hung and one refusing host | 1,037 to 1,514 | 963 to 1,088 |
| And five that are 2 s slow | 3,166 to 3,715 | 3,038 to 3,187 |
| 4,096 nodes, 64 per host | 669 | 671 |
| One hung and one refusing host | 1,590 to 4,117 | 1,014 to 1,139 |
| And five that are 2 s slow | 5,567 to 7,665 | 3,120 to 3,369 |

That is up to 0.7 s above the slow hosts' delay, so the goal is missed here too. The target's faults of single nodes, on hosts of 64, take 3,666 to 3,841 ms over seven seeds.

## Not built

- **Holding a host's nodes for its first daemon.** One hung node of the 64 would then delay the others by the whole timeout, in most launches of the target.
- **Failing early without spares.** A login of 15 s works today. The root names the hosts after 4 s without a callback instead, and `--launch-timeout` still decides.

## Spares on emulated nodes

A spare takes the index of the node that it replaces, so it lies between the nodes of another machine. A stream made each such node a gateway, and the 128 spares of two
machines would have held 8 times a machine's usual copies. They now join the preceding group. This was found by reading, and is checked only by the layout's test.
