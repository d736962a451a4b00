# From the commit to the first rank

## Problem

The preparation vote took 0.3 to 0.45 s at 2,000 nodes on idle VMs, and 0.6 to 0.8 s at 16,000. A `--trace` of 16,000 x 64 on 489 VMs shows what it waited for.
Milliseconds since the commit:

| Event on a node | Median | 99% | Last |
|---|---|---|---|
| The spec has arrived | 249 | 617 | 792 |
| The job is prepared | 258 | 622 | 798 |
| `StartJob` has arrived, counted from the vote's end at 801 | 41 | 137 | 612 |

So the checks and the way up cost nothing, and open links carry an announcement in 40 ms. The time is the spec's. Whole subtrees of the root got it up to 0.5 s late.
It waits for two things, which the trace cannot separate:

- **The node table**, 170 KB, passes each level of the spawn tree over links with segments of 536 bytes.
- **The control tree's links** open only once their parent has the table, and a first contact between two VMs takes 34 to 190 ms.

## Options

| Option | Verdict |
|---|---|
| Start without the vote | Rejected. The vote also ensures that output files are truncated and broadcast files checked, and that every node knows the job before its first frame |
| Prepare before the commit | Rejected. A daemon has no node index until spares are assigned, and all of its job state depends on that |
| Make the spawn tree follow the control tree | Rejected. Serial spawns need a binomial tree, so at most half of the links could coincide |
| **A smaller table** | Kept |
| **The first job's three steps along the spawn tree too** | Kept |

## The table

Eight of its ten bytes per node were the random incarnation. The upper 48 bits now count up with the slot, from the root's, and the table stores them as runs.
The lower 16 stay random. Two daemons of one slot therefore agree once in 65,536 times, so a daemon also compares its port with its entry.

A cold `true` on 2,000 local nodes sends 28 MB instead of 50, and 38 MB instead of 60 with all headers. The goal was 40.

Expanding a packed table in each daemon would have left `NodeTable` unchanged. It touches 0.5 MB of new memory at 16,000 nodes, which by calculation costs more than the 96 KB that it saves.

## The shortcut

`SpawnShortcut` repeats the spec and `StartJob` down the spawn tree, and merges the votes up it. The control tree carries the same, and a node takes an announcement from the
shortcut only if it is the next in sequence. So no fault needs a repair. The cost is a second copy of the spec, 3 KB per node in a test with 100 hosts.

Three things were wrong at first:

- A node retired all of the job's ballots at `StartJob`. That was safe only while a parent started before its children, whose `JobStarted` votes it would now erase.
- The mesh must take over a launch link in the event of the commit. Later the child's handover has closed it: 339 to 368 connections for 100 nodes, instead of 275.
- A child that had the spec early voted before its control parent's link arrived, and dialled a second one: 306 to 333. That vote now waits 250 ms, and is usually never sent: 275 to 279.

On one machine a first contact costs nothing, so the gain needs VMs ([where-time-goes.md](where-time-goes.md)). With 100 hosts behind a mock ssh on 3 loaded CPUs, the vote took
62 to 86 ms instead of 91 to 159, and the ranks had started no earlier.

## Not kept: writing before handling

A daemon queues the table, the spec and `StartJob` for its children first, but its event loop writes them only after it has handled them. At 16,000 nodes that is at least 1.6 ms for the spec at each of up to 14 levels.
A flush after each send showed no gain with 63 hosts on three loaded CPUs: the vote took a median of 40 instead of 52 ms with 16 ranks per node, and 39 instead of 28 ms with one.

## What remains

- The commit takes 0.3 s more than the spawns, probably one first contact per level.
- The control tree's handshakes now overlap the ranks' start, so a machine that is short of CPU time gains less.
