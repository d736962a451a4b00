> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/nodes-add.md`; its commits and figures are not those of the product.

# Adding nodes: the command, tree files, spares and the soak

## Problem

A resident tree only shrank. The join protocol admits daemons that are already running, so something has to start them, and
everything that took a node index for a host, or the tree file for the tree, had to follow. Unless figures are given, the
alternatives were rejected by reasoning and not built.

## Decisions

**The command spawns, not the root.** A root that has failed over runs on a compute node, which may have no ssh key, may not be
allowed to use ssh, and is inside a Slurm step. Its spawns would also have to survive its own replacement. The command instead takes
the root's part of the launch protocol, so spawn trees, spawners and messages are reused, and its daemons exit with it until they are
admitted. The cost is one listening port on the operator's machine, and under Slurm one process that stays as srun's parent.

**Good hosts join beside bad ones**, with status 125. After a repair of 50 hosts, one that is still down should not hold back 49.

**A repaired host inherits its predecessor's port**, and the upper 24 bits of its incarnation. The client service, and no other,
accepts any incarnation with those bits, so a copy of the tree file outlives every daemon that it lists, and the format stays at version 1.

| Alternative | Why not |
|---|---|
| Only rewrite the file | a stale copy reports a running tree as gone |
| Every client rewrites its copy | a copy that is used once a day still goes stale |
| Accept any incarnation | in a `--port-range`, another tree's daemon would fail the handshake instead of refusing, and a dead tree's file could not be stopped |

A copy still fails once all its hosts have left. Connected clients get the node table with each admission.

**The reserve is a function of the view**: the last spares beyond the tree's regular size. Promoting a spare for good would need a
record per event, and would leave the tree without a reserve after each repair.

**`--exclude` and finished jobs hold host names.** With indexes, a queued job would run on an excluded host that joined later, and `jobs`
would name the next owner of an index.

## The soak

The first version could not have seen a member run twice at once: its ranks lived 1.4 s at most, and a silent node is declared dead
after 4 s. Member 0 of each ensemble now runs for 15 s, each member spans two nodes, and ends with a verified wireup. Roots and
daemons that are killed every minute also show no leak, so a share of the daemons gets no fault.

One overloaded 32-core machine, 16 submitters, no violation. Memory is private MiB, as the median of each third of the run.

| Nodes | Duration | Node kills and freezes | Root kills and freezes | Members (retried) | Daemon | Root |
|---|---|---|---|---|---|---|
| 16, none stable | 600 s | 163 | 68 | 3,456 (198) | 3.5, 3.7, 4.4 | 5.4, 6.0, 7.3 |
| 20, 60% stable | 720 s | 118 | 1 | 8,376 (201) | 4.2, 4.7, 4.9 (stable) | 17.0, 17.0, 17.0 |

On 12 one-core VMs, 125 s with 15 fatal node faults and 11 root losses, 8 of all these by cutting a machine off, gave no violation
in 1,032 members: 17,900 an hour, against 27,600 in the 25 s before the faults.

## What went wrong

On the VMs a host joined while a job still had its old index, and `status` then listed it as both live and dead for the rest of the run.
A script that adds the dead hosts would have failed from then on. Such an index is now left out.

The promise checker allows no resent message in a run without faults, and a join during a fence resent 8: a promotion changes
routes, as a death does. Joins are now a kind of entry in the fault log.

A later review with real processes found these, all fixed:

| Symptom | Cause |
|---|---|
| `nodes add` or `nodes resume` failed queued jobs with status 125 | A job that excluded the bad host needed the spare, which returned to the reserve. The launcher already refuses new jobs that need the reserve, so the root now lets a queued one have it |
| Queued members never used a repaired node | The ensemble still avoided its index |
| `jobs`, `log`, `status --ranks` and `kill --signal` hung on a tree of 0.1.0 | Its root closes the link on an unknown request, and the client reconnected |
| `nodes drain` refused the command's own machine | It required a node under both of that machine's names |
| A relative `--ssh-command` failed in `nodes add` | It was resolved in that command's directory |
| A report lacked the fences | The submitter dropped every phase after the start as a repetition |

## Wrong results that were first only documented

**`stop` with a stale copy returned 0.** Refused connections do not tell a dead tree from one that has moved, and the released `stop`
succeeds for a dead tree. The file now names its original and its generation, and the event log names the tree. Clients read the newer
original, which also covers a port that a frozen daemon holds, and `stop` needs the original or the log as evidence. Failing for every
file but the original would have broken a file that was merely renamed. Making `nodes add` fail unless it can rewrite the original
would close the last gap, but then a tree without a shared file system could not be repaired after the loss of its launch host.

**A dead host vanished with its index.** The replicated description now keeps its name, slots and port. Never giving an index to
another host would let the node table grow without bound where each replacement has a new name.

**`true` had a peak of 137 MiB.** `execve` records the peak of the address space that it leaves, which under `CLONE_VM` is the daemon's.
A fork copies no page table entry of a shared mapping, so a daemon with over 8 MiB of stores now forks. Beside a store of 128 MiB, 64
ranks of `true`, 15 alternating runs on a heavily overloaded machine:

| Spawn | Largest rank | Launch, median (range) |
|---|---|---|
| `CLONE_VM` | 137 MiB | 63 ms (51 to 89) |
| fork | 2 MiB | 147 ms (109 to 192) |

That cost is why it does not always fork. `MADV_DONTNEED` on the stores would slow the other jobs and falsify the daemon's own peak.
The daemon's private memory is still a floor; only a separate small spawning process would remove it.

**A one-port range left `nodes add` no port.** The process that has the port now passes on the command's connections. A port outside
the range would be blocked by the firewall for which the range exists.

## Does memory grow?

The soak's 4.2, 4.7 and 4.9 MiB looked like a leak. Resident memory follows the heap's highest peak of load, so the heap in use was
read instead, with `malloc_info` in the idle tree. The tree had 8 local nodes, three of which were killed and added in turn.

| Members | Joins | Root, KiB in use | Two daemons, KiB in use | Descriptors: root, daemon |
|---|---|---|---|---|
| 4,576 | 86 | 4,975 | 3,815; 3,574 | 31, 79 |
| 19,680 | 448 | 5,048 | 3,842; 3,628 | 32, 79 |
| 33,812 | 711 | 5,048 | 3,804; 3,621 | 32, 80 |
| 43,656 | 893 | 5,148 | 3,871; 3,686 | 32, 79 |

In a run of 106,000 members and 1,460 joins, a daemon's private memory rose in steps from 3.0 to 4.3 MiB. Detached jobs for which nobody
calls `wait` cost more, up to the limit of 32,768 results: 45 MiB per daemon and 126 to 131 MiB on the root, from 46,000 to 81,000 members.

## The 30-minute soak fails its memory check

On 64 one-core VMs at 36b4298, 64,992 members (448 retried) each had one outcome, and none ran twice at once: 143,010 an hour without
faults and 114,338 with. 213 nodes and 37 roots were killed, frozen or cut off, and there were 101 pauses. Of 114 `nodes add` commands,
59 reported a failure; the messages that were read named hosts that did not respond.

| Median of each third | First | Second | Last |
|---|---|---|---|
| Daemons that get faults, private MiB (the violation) | 10.5 | 12.5 | 19.7 |
| Daemons that never died, private MiB | 11.7 | 25.5 | 27.2 |
| Root, private MiB | 23.9 | 33.9 | 28.3 |
| Daemons' descriptors | 118 | 138 | 146 |

No heap was inspected on the VMs. Locally, **what grows is the heap's high-water mark**. The tree had 16 nodes (`--radix 3 --ppn 8`) and
24 submitters, and ran 8,448 members in 270 s, with 16 node and 9 root losses and 23 pauses. Its stable daemons had 3.2, 7.9 and 8.5 MiB.
Four of them in the idle tree afterwards, with `mallinfo2` and `malloc_trim(0)` called from gdb:

| Private MiB | Heap in use, MiB | Private MiB after the trim |
|---|---|---|
| 7.8 | 4.1 | 5.0 |
| 8.5 | 4.0 | 4.7 |
| 10.2 | 3.8 | 4.5 |
| 22.0 | 4.1 | 5.3 |

Overlapping faults cause the peaks. A new tree with the same load, without any death or join:

| After | Daemons, private MiB | Root | One daemon's heap in use, MiB |
|---|---|---|---|
| No fault | 3.2 to 3.9 | 5.6 | 3.4 |
| 6 pauses of 2 s, one every 4 s | 3.4 to 6.8 | 6.1 | 3.7 |
| 20 pauses of 2 s, one every second | 12.3 to 27.6 | 42.5 | 8.8 |
| 20 more of those | 12.3 to 27.6 | 42.6 | 5.5 |
| 5 s without a pause | 12.3 to 27.6 | 42.6 | 4.3 |

The explanation is from the code; the log's length was not measured. Only a checkpoint trims the log, and it needs the vote of every live
node in one view. While nodes are silent in turn, the log grows. Each new view sends all of it again (`LogReplicator::send_batch`, and
the announcer's `sent_entries_`), a daemon stages that copy beside its own, and a parent retains one copy per view for a silent child.
glibc then keeps the freed pages. The peak therefore follows the job rate, the duration of a checkpoint and the views during it, not the
tree's age. Nothing limits it while no checkpoint completes. The VMs had a fault about every 5 s.

Two other guesses were wrong:

- Kept outcomes. The soak waits for its detached jobs, which releases them: the local tree listed 1,368 of its 8,448. They would also
  cost the root nearly three times as much as a daemon, and on the VMs the two ended equal.
- Links to old roots. A view closes the sessions of dead peers, and the stable daemons' descriptors stayed at 163, 172 and 169. The rise
  on the VMs passes the check and fits links that open on first use, which the node count limits. That was not verified.

Not fixed. The next steps, in order:

1. Call `malloc_trim(0)` in daemons and roots when a checkpoint trims a large log. It locks each arena, so measure the delay of
   heartbeats, and warm launches. Then repeat this soak with its check unchanged. It releases the peak but does not lower it.
2. To limit the peak, send a child only the entries that it lacks when a view keeps the term, and admit no queued job while the
   untrimmed log exceeds a size. The overlapping pauses above are the test.
