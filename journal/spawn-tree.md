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

The default concurrency of 8 for local and agent spawns is a guess. A comparison of 1, 3, 8 and 64 ran
at a load average above 700 and showed only noise (0.6 to 4.3 s). One of that batch's 21 launches
timed out after 10 s with 254 of 255 daemons; 14 repeats passed, and the cause is unknown.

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
