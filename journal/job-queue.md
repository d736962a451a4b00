# A job queue that outlives the root

## Problem

A resident root's loss ended attached and queued jobs. Failure detection therefore needed a longer root timeout whenever such
jobs existed, and that dependence on the job mix caused most of its rules. The queue also met its limits badly: 150 waiting launchers
took all 128 descriptors of a root and stopped it, `wait` returned 125 for a successful ensemble of 1,100, the last members of 5,000
were refused after the first had run, and 240 members on one node failed at random with "Too many open files".

## Decisions

The alternatives were considered, not built, unless numbers are given.

- **Output stays on the node until the launcher has consumed it.** Replicating it would send every byte to all nodes. Withholding the
  output lane's acknowledgements would stall other jobs, which share that lane. A window per job and node also replaced the
  pause announcement and its vote. The root keeps no state about output, so a new link and a new root are one case.
- **Slots are freed by a vote of their own.** With the above, a job ends only when its launcher has its output, so a launcher that does not
  read would have held its slots.
- **Requests are idempotent instead of numbered.** A new root can adopt any prefix of the log, even part of a batch, so a counter of
  handled requests could disagree with their effects. A job is known by its id, and nodes drop a repeated signal by its id.
- **One record per job, and the environment once per submission.** Members differ in a few variables. The whole environment in 16,384
  records would take hundreds of megabytes on every node.
- **The relay is a process.** The first version reconnected in the launcher's event loop. A launcher stopped with Ctrl-Z then
  lost its job 15 s after a root's replacement, because a new root cannot tell it from a killed one.
- **Surplus waiting clients poll.** Refusing them would put a retry loop in every workflow, and not accepting their connections would also lock
  out `status` and `kill`. Those latest in the queue are dismissed first, so the head always has a link.
- **A node refuses a job for which it lacks descriptors**, and the root requeues it. The root could instead learn each node's limit, at the
  cost of a round trip in every cold launch. The limit that the root infers rises by one with each job that ends, so it needs no reset.
- **Results are forgotten only after `wait` has returned them.** Any fixed count fails for a larger ensemble, and a large one grows every
  daemon for hours.
- **A retry is a new job to the nodes**, with the next id. Reusing the id would let a late vote of the old run count for the new one.
- **Draining needs a first attempt that succeeded elsewhere.** Without that, a program that always fails once, for example until a
  restart file exists, looks like a series of bad nodes.
- **Without retries one failure suffices to avoid a node**, for the rest of that ensemble. A wrong guess idles at most a quarter of the nodes.
  With retries a failure costs no member, and avoiding the node would withhold the evidence for draining it.
- **The event log is a file, not records.** Records die with the tree, which is when the log matters.

## Cost

Attached jobs now pay the commits that detached ones did, and a fork. `banyan run --tree true`, one rank per local node, whole command,
alternating with 0ba720e; median (range) of 41 runs in ms.

The machine was heavily loaded, and the new build also lacks standby ranks, so the difference is an upper bound.

| Nodes | 0ba720e | Now | 300 MB of output, 0ba720e (3 runs) | Now |
|---|---|---|---|---|
| 1 | 6.0 (4.9-14.8) | 9.3 (6.7-21.7) | 602 (575-653) | 739 (699-809) |
| 8 | 6.0 (5.0-19.9) | 10.3 (8.8-19.5) | 656 (628-668) | 849 (804-881) |
| 64 | 11.3 (9.6-23.7) | 18.0 (15.7-27.2) | 793 (743-1,059) | 965 (722-1,369) |

## What went wrong

- An unreachable launcher first had 5 s after its link's 8 s timeout. With 3 s outages 0.5 s apart, the job was killed in one of two runs:
  the root's host had lost its ARP entry, and its requests, one per second, missed several gaps. It now has 15 s. The simulator has no ARP.
- The log of a tree that had lost its quorum ended without a cause. The watchdog killed the daemon, and the root that it hosted, at the
  same deadline at which they would have logged it. Both now log shortly before.
