# Late deaths where hundreds of nodes share a CPU

## Problem

A frozen quarter of the nodes must be known within 10 s. On 248 VMs, 16,120 x 8 took 5.95, 7.61 and 7.25 s. The runs below are
`--local-nodes 1450 --ppn 4 --radix 4 mass-failure 25 SEED` on 6 CPUs, the load per CPU of 2,000 nodes on 8, as root and beside compilers at idle priority.
A copy of the program recorded clock times and the run-queue waits of `/proc/PID/schedstat`. Times count from the last freeze; the first was at most 0.3 s earlier.

## Where the time goes

The root declares the deaths 4.1 to 4.6 s after the last freeze. If the survivors then sleep, all know them at 4.99 s. The program instead reads values at once, which saturates the CPUs for 12 s.
The last ranks are last because they wait for a CPU: 4.43 s of the 4.5 s by which one was late. The protocol is not in the way.

| Ranks' nice value | Heartbeat thread's | Seeds | Half know, s | 99%, s | All, s |
|---|---|---|---|---|---|
| 15 (before) | -20 | 102 to 106 | 5.0 to 5.1 | 9.5, 7.8, 10.4, 8.7, 8.9 | 12.6, 9.4, 13.4, 12.4, 11.7 |
| 6 | -20 | 104 to 106 | 5.0 to 5.3 | 6.0, 6.2, 6.6 | 9.0, 10.0, 8.8 |
| **7: a node's ranks share one thread's weight** | -20 | 201 to 203 | 5.0 | 6.8, 6.8, 6.1 | 9.1, 12.1, 11.2 |
| 0, and 1 | -20 | 103 | 5.0 | 6.3, 6.4 | 8.5, 7.6 |
| 1 | 0 | 103 | 4.9 | 5.4 | 5.8, with 497 healthy nodes suspected at once |
| 15 | 0 | 103 | | | The tree lost nodes, and still ran after 190 s |

The chosen rule keeps at least half of a node's share for its daemon, whatever its rank count. A rank's start took 2.5 to 4.0 s with it or with 6, against 3.4 to 4.1 s before.

## Not solved

- **Single ranks still miss the 10 s.** The likely cause is that the kernel divides an autogroup's share among CPUs by its threads' weights. The heartbeat thread then takes nearly all of it, and a
  rank on another CPU gets almost none. The fifth row agrees with that, and the sixth shows why that priority stays. A value between them is untried.
- **Urgent bypasses react to the load.** In 2 of the 13 runs with the usual heartbeat priority they flattened the tree 1.5 s after the declaration, and 76,000 or 95,000 connections replaced 17,000.
  The one at nice 15 then lost a healthy node. A remedy needs nodes to report whether a fence still waits for the control tree.

## On an idle machine

`taskset -c 0-7 banyan run --local-nodes 2000 --ppn 4 --radix 4 mass-failure 25 SEED` printed 9.68, 9.62 and 9.37 s for three new seeds, counted from each rank's return from the fence. No healthy node was lost.
The 33 gets of each survivor then ended at 20 to 22 s.
