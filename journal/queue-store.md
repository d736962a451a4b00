# The queue store, `start --resume` and dependencies

## Problem

A resident tree's queue lived only in its nodes' memory. A power loss, the end of an allocation or an upgrade lost every queued job, `wait` lost a result after
32,768 newer ones and two rotations, and a root that could not write dropped results beyond 64 MiB.

## Invariants

1. A confirmed detached job is in a synced file, or the command says that it is not.
2. No rank of a detached job starts before that start is synced, unless the root's write has failed or timed out.
3. No job starts in a resumed tree before the store names that tree, and the previous one has been shown to have ended.
4. A dependency that the ledger has forgotten has succeeded.
5. A store that has a `tree` file has a snapshot, so a missing one is damage and not an empty queue.

## What changed from the [first design](confirmed-events.md)

| First design | Why not | Built |
|---|---|---|
| One append-only `FILE.queue` for the root and the commands | `O_APPEND` is not atomic on NFS, and it could be compacted only at a resume, so it would grow for weeks | A directory in which each file has one writer. A snapshot is the truth up to its last order |
| Outcomes come from the event log | Rotation removes the result of a job whose record remains, and that job would run again | Results are in the store, and the log is only the fallback |
| The root never syncs | Then a start can be lost, and a job without retries runs twice. With the wait removed, the simulator shows that at seed 3 | The root syncs, on a thread that has unshared its descriptor table. That answers the old objection: a killed root's sockets close although the sync goes on. `blocked_sync_hides_root_crash` fails without it |
| A torn last record is ignored | A truncated file would silently lose confirmed jobs | The header has the synced size. It is written after the sync and not synced itself, since a lower bound suffices |
| The command looks for its records | A search of megabytes per submission | The root's answer says whether it has stored them |

The new root imports the queue before it saves the tree's description. A successor that finds no description ends the tree, so a partial import can never become a snapshot.
Sending the jobs as client requests would have needed a transaction for that.

## Evidence that the old tree has ended

| Option | Verdict |
|---|---|
| A majority of the nodes refuse connections | Wrong: a tree of 3 that loses 2 one after the other continues on the last, and its root may be unable to record that. A test does exactly this |
| A lease on the shared file system | It would resume without a flag while hosts are still off. But a root would have to kill its jobs whenever the file system hangs, which it survives today |
| **Every node refuses or is recorded as dead** | Safe. A host that stays off needs `--assume-ended`, as in any cluster without fencing hardware |

After a wrong `--assume-ended` the old root at first looked at the store only when it wrote, so an idle one ran its jobs for ever. It now looks every 2 s.

## Dependencies

They are state of a submission, so 16,000 members that wait for 50 jobs cost one set. Blocked jobs are in a map of their own, since admission would otherwise scan them at every start.
Recording each resolved dependency would rewrite the submission's record, environment included, once per dependency. Invariant 4 needs no record: the dependents' results pass the
log's throttle before the failed job's record is erased. The store cannot use it, because an attached dependency is absent without having succeeded, so its records list only the pending ones.

The position that a queued job prints was a `std::distance` from the head, which made single submissions quadratic. It now counts from both ends.

## Cost

Four local nodes with four slots, on three CPUs of a machine with a load average of 400, alternating, three times each. The new build has other changes too.

| | 6355b8a3, virtual disk | Now, virtual disk | Now, tmpfs |
|---|---|---|---|
| `run --detach true`, median of 60, ms | 18.6, 12.0, 10.2 | 15.5, 14.1, 17.0 | 11.3, 11.3, 10.9 |
| 2,000 members of `true`, s | 4.22, 4.30, 4.38 | 5.28, 3.88, 4.01 | 3.73, 3.76, 3.72 |

So the syncs cost a single job 3 to 6 ms on that disk, and an ensemble 3 to 8%, with one run at 40%.

`bench/queue_commands.py`, on the same machine, in seconds. The last column is a build whose queue holds 131,072 jobs; the product refuses more than 16,384.

| Members | 160 | 1,600 | 16,000 | 100,000 |
|---|---|---|---|---|
| Submit | 0.04 | 0.28 | 2.7 | 24.4 |
| Submit one job after all of them (at most 50,000) | 0.009 | 0.010 | 0.035 | 0.20 |
| `stop --keep-queue` | 0.02 | 0.06 | 0.18 | 1.05 |
| `start --resume` | 0.04 | 0.10 | 0.73 | 4.9 |
| `wait --any` (at most 50,000) | 0.005 | 0.009 | 0.06 | 0.24 |
| `kill --name` | 0.01 | 0.08 | 0.84 | 8.4 |

A chain of 5,000 took 16 ms per job to run and one of 500 took 5 ms, which looked quadratic. Another run did not finish in 300 s, at a load average of 5,000.
The root's CPU time shows that it is linear: 1.9 ms per job to run both 500 and 5,000, and 1.8 and 1.4 ms to submit them. That run of 5,000 took 27 s.
A failure passes through 5,000 in 0.55 s. Once it took 3.2 s for 500, with 0.07 s of CPU time; the cause was not found.

## Soak

`bench/soak.py run DIRECTORY --duration 1800 --fault-delay 60 --resume-interval 60 --node-failure-share 0.9`, on 16 local nodes, without `nodes add`: 13,920 members, of which 220 were retried.
The whole tree was killed 18 times and stopped 6 times, the root failed 54 times, and nodes 100 times. There was no violation. The root's private memory was 7.5, 11.1 and 12.0 MiB in the three thirds.

## What went wrong

- A new root began to record when it accepted clients. A restored run could start its ranks before that, unrecorded. `admission-resume` found it at seed 71.
- `stop` removed the list of added nodes also for a dead tree, after which a resume could not ask them.
- A retry has another `BANYAN_JOB_ID`, so `--after $BANYAN_JOB_ID` was an unknown job there.
- `log --follow` printed a result twice, once as a command's substitute line and later as the root's own.

## Changed tests

Four directory listings now include `tree.queue`. `test_tree_remembers_the_last_1024_detached_jobs` and `wait_ignores_log_of_tree_copy` required 125 once the log was missing
or untrusted. They still do, once the store is too. `queue_ends_with_tree` gives `--resume`.
