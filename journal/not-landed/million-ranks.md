> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/million-ranks.md`; its commits and figures are not those of the product.

# What grows up to 16,000 x 64

## Problem

The growth target is 1,024,000 ranks on 1,000 one-core VMs with 4 GiB, where the table of 2.1 GB fits no node's store. Each dimension was
measured apart, on few machines. "Mapped" ranks are in the job's map but not started (store-misses.md).

| Dimension | Experiment | Result |
|---|---|---|
| Ranks | 1,000 local nodes with one process each, and 1,000 against 1,024,000 mapped ranks, with the sparse directory | 32.0 and 31.1 CPU seconds in all; root 12.1 and 12.3 MB; largest daemon 12.7 and 12.6 MB, and 1.7 MB received in both |
| Nodes | The fence of 16,000 x 64 on a simulated mesh, one value per node | 1.9 ms of CPU time and 0.3 MB of heap per node |
| Load | 16 x 64 on each of 8 one-core VMs | 380 MB per VM. 5.0, 5.6 and 6.4 s, of which 3.4 to 4.3 s start the ranks. None of 20 launches of all variants failed, and the slowest took 9.7 s |

## What grew with the ranks

In a job that succeeds, only the store's directory: 8 MB per node, which is now sparse (store-misses.md). `growth_test` compares 64,000 with 1,024,000 ranks. I had
suspected the benchmark's shuffle, the job map and the report, but the first is computed per draw and the others hold ranges or sums. A report
lists only dead ranks one by one.

The stale bits stay: 128 KB, or 8 bytes per node, which is less than the node table's 10. A rank also maps 16 MB of directories that it never touches.

## A job whose ranks all fail

After a lost node, most programs exit with an error on every rank, in no order, so the dead set passes through up to about 250,000 ranges.

- The root rebuilt that set for each report. Two reports from each of 16,000 nodes took 15 s in a test program, and take 0.5 s now that a union
  merges only the affected ranges.
- A daemon encoded the set for each rank, and kept it queued until the rank read it: by calculation up to 2 GB on a VM. Its ranks now share one frame.

The set is still sent whole at each change, and a rank that reads it holds a copy. Such a failure was not run at this size.

## Limits that the target comes near

| Limit | Value | Need at the target |
|---|---|---|
| Nodes | 16,384 | 16,000 |
| Frame | 17 MiB | under 0.2 MB each for the node table and the host names, by calculation |
| `--launch-timeout` | 30 s | up to 5.7 s on 8 VMs |
| What a relay may cache, half of its store's limit | about 80 MB | up to 43 MB in a gateway, by calculation |

## On 250 two-core VMs

Seconds, one launch each, with twice the target's load per core at 16,000 nodes.

| Job | Commit | Last entry | Fence done | Reads verified |
|---|---|---|---|---|
| 8,000 x 64 (95acc53) | 0.9 | 5.7 | 6.5 | 12.4 |
| 16,000 x 64 (95acc53) | 1.5 | 11.7 | 15.0 | failed: one machine was declared dead, and then all nodes |
| 16,000 x 64 (ae3aa6d) | 1.3 | 13.1 | 14.0 | 39.4 |

The failed launch kept no event log, so its cause is unknown. In the other, no node died, and the root stalled eight times for 0.8 to 2.3 s.
