# The spawn tree's schedule and the node table's encoding

## Problem

Serial spawns need a binomial tree (11 rounds for 2,000 nodes) and overlapping spawns a wide one.
Subtrees must be contiguous, yet a child's host is chosen before anyone knows whether it is slow.

## Schedule

- **Bisect the longest run of unspawned hosts at every spawn.** Rejected on paper: when a round's
  callbacks arrive almost together, the parent splits the runs of children that are about to call
  back, which costs a round.
- **Reserve a share per child, and release it when the child is overdue.** Chosen. A round is as narrow
  as it can be without adding a round, and at most 64 wide.

In simulation with no network latency and 50 ms spawns, 2,000 nodes take 550 ms serially and 100 ms
overlapping, and 16,384 nodes take 750 ms serially. A first child that is 2 s late delays 255 nodes to
2.05 s, its own arrival.

Seconds until the commit of 255 real daemons, on one 32-core machine with other load:

| Spawn model | Floor | Three runs |
|---|---|---|
| local, no delay | | 0.372, 0.188, 0.241 |
| 50 ms, serial | 0.4 | 0.501, 0.578, 0.613 |
| 50 ms, overlapping | 0.1 | 0.322, 0.284, 0.285 |
| mock ssh of 50 ms | 0.1 | 0.462, 0.357, 0.269 |

The default concurrency of 8 for local and agent spawns began as a guess. A comparison of 1, 3, 8 and 64 ran
at a load average above 700 and showed only noise (0.6 to 4.3 s). One of that batch's 21 launches
timed out after 10 s with 254 of 255 daemons; 14 repeats passed, and the cause is unknown.

## Binomial, wide and adaptive trees

The fixed trees are in commits 11e0983 and ea630f3, selected by `BANYAN_FIXED_SPAWN_WIDTH`; they were
removed after this comparison. A fixed tree never takes hosts back from a slow child. "Wide" has at
most 64 children per round.

Simulated, 2,000 nodes, 50 ms spawns, 2% of the hosts slower by the given time. Milliseconds until the
commit, median (worst) of 9 seeds, at 11e0983:

| Spawn model | Slow hosts | Binomial | Wide | Adaptive (chosen) |
|---|---|---|---|---|
| serial | 0 ms | 590 (591) | 4407 (4407) | 590 (591) |
| serial | 200 ms | 982 (1170) | 4407 (4607) | 878 (973) |
| serial | 500 ms | 1582 (2069) | 4607 (4907) | 1178 (1273) |
| serial | 2000 ms | 4582 (6570) | 6107 (7907) | 2678 (2773) |
| overlapping | 0 ms | 541 (541) | 107 (107) | 107 (107) |
| overlapping | 200 ms | 832 (886) | 307 (507) | 307 (519) |
| overlapping | 500 ms | 1432 (1770) | 607 (1107) | 607 (819) |
| overlapping | 2000 ms | 4432 (6270) | 2107 (4107) | 2107 (2319) |

Real daemons, 250 on a quiet 32-core machine, with `--spawn-delay 50ms` and a shell script as ssh that
sleeps for five random hosts. Three alternating runs at ea74a2d:

| Spawn model | Slow hosts | Binomial | Wide | Adaptive |
|---|---|---|---|---|
| serial | 0 ms | 449, 440, 440 | failed | 440, 440, 441 |
| serial | 500 ms | 938, failed, 936 | failed | 936, 939, 929 |
| overlapping | 0 ms | 404, 412, 406 | 177, 166, 160 | 163, 161, 171 |
| overlapping | 500 ms | 794, 841, 903 | 650, 659, 657 | 654, 659, 659 |

"Failed" means more than 1,000 ms: at that commit the launcher rejected the progress frame that the
root sends after 1 s.

The tree adapts to slow hosts and to `--spawn-concurrency`. It does not detect a spawner that runs one
spawn at a time while the concurrency is 64; that case was not measured.

### Unequal shares

A child starts to spawn one start latency after its parent continues, so equal halves put ten such
latencies on the longest path. The planner now computes the fastest serial schedule for the smallest
callback latency that it knows. Simulated, 2,000 nodes:

| Start latency | Equal halves | Planned |
|---|---|---|
| 5 ms | 600 ms | 595 ms |
| 15 ms | 700 ms | 670 ms |
| 40 ms | 950 ms | 820 ms |

With hosts that are 500 ms slow, the median above rose from 1,178 to 1,215 ms and the worst fell from
1,273 to 1,224 ms.

### Spawning before the callback

A child learned its hosts only after OpenSSL's initialization and three round trips, at each of 11
levels. At concurrency 1 its ticket now names them. Simulated, 2,000 nodes, a process start of 4 ms plus
five one-way delays; ms until the commit:

| One-way delay | After the callback | At once | At once, latency estimate updated by the Assignment (chosen) |
|---|---|---|---|
| 0.1 ms | 603 | 597 | 593 |
| 0.75 ms | 659 | 639 | 638 |
| 2 ms | 755 | 719 | 706 |
| 4 ms | 915 | 847 | 800 |

The simulation has no CPU time, so it omits OpenSSL's share. The change was not timed on real machines.

- The first version lost the unequal shares: the tickets along the chain of first children are written
  before any callback, so they had no latency estimate. With the update, the table above becomes 595,
  675 and 840 ms.
- Wider trees do not spawn early. They have 2 to 4 levels, and on an overloaded machine many children
  are overdue, each of which would waste a whole round of spawns. This was reasoned, not measured.

The fixed trees again, after this change. Simulated as above:

| Spawn model | Slow hosts | Binomial | Wide | Adaptive |
|---|---|---|---|---|
| serial | 0 ms | 558 (558) | 4403 (4403) | 558 (558) |
| serial | 200 ms | 957 (1155) | 4403 (4603) | 856 (906) |
| serial | 500 ms | 1557 (2055) | 4603 (4903) | 1204 (1304) |
| serial | 2000 ms | 4557 (6555) | 6103 (7903) | 2704 (2805) |

The overlapping rows did not change. 250 real daemons as above, at f628a2c with the fixed trees patched in:

| Spawn model | Slow hosts | Binomial | Wide | Adaptive |
|---|---|---|---|---|
| serial | 0 ms | 442, 438, 438 | 1525, 1514, 1518 | 436, 437, 434 |
| serial | 500 ms | 929, 1422, 933 | 1820, 1817, 1517 | 933, 1018, 933 |
| overlapping | 0 ms | 410, 407, 407 | 171, 168, 173 | 165, 163, 164 |
| overlapping | 500 ms | 846, 792, 1289 | 654, 667, 634 | 648, 662, 641 |

### Default concurrency

| Case | 1 | 3 | 8 | 16 | 64 |
|---|---|---|---|---|---|
| local, 64 nodes, quiet, ms to the commit, median of 3 | 32 | 23 | 21 | | 50 |
| local, 500 nodes, the same | 215 | 181 | 180 | | 198 |
| 32 agents x 4 nodes, busy machine, ms to the commit, median of 5 | 338 | 285 | 264 | 267 | 309 |
| mock ssh of 50 ms, 2,000 nodes, quiet, ms of the whole command, median of 3 | | | 1,206 | 1,096 | 1,173 |

8 stays for local and agent spawns, though the agent's runs vary by a factor of three. ssh keeps 64.
Its row is limited by the one machine's CPU, and 16 would add a round for 17 to 64 hosts and above 288.

## Node table

| Option | Simulated launch of 16,384 nodes |
|---|---|
| Send columns; each daemon expands them to one struct and address vector per node | 86.9 s |
| Read the columns in the received frame (chosen) | 1.0 s |

The wrong guess was that one allocation per node would be negligible. It cost 5 ms per daemon.

## Found by tests

- `PR_SET_PDEATHSIG` kills an ssh wrapper script but not the script's children. The wrapper's process
  group now inherits a pipe whose I/O signal is SIGKILL, which the parent's death triggers.
- When all links of a daemon were reset, the root sometimes named only that daemon's healthy child.
  Messages about a link now name both ends.
- Logins to the tests' sshd ran the user's `.bashrc`, which blocked on a stale lock file. The tests
  now set `HOME`.
