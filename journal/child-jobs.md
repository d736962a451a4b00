# Child jobs

## Problem

`MPI_Comm_spawn` ended the job. Worker pools and the replacement of dead ranks need it, and it was every remaining difference from mpirun in mpi4py's tests besides connect.

## Where a child lives

| Design | Verdict |
|---|---|
| A queue job with a ledger entry | Rejected on paper. It has a submission, retries, a stored result and a place in the queue, and each would need an exception. The parent's result would have to be held outside its run, with a record of its own for a failover. |
| More ranks in the parent | Rejected: the dead set only grows, and a job's map and store layout are fixed. |
| **A run of the coordinator, with a parent** | The parent's finish is deferred exactly as it is for a lost node's lease, so its record, time limit and signals stay in force. Launch, deaths, output window and recovery are the existing ones. |

The coordinator rewrites a child's output as frames of its owner, so the queue, the client service and the held results of a cold launch did not change.

## Exactly one child per request

A report can reach two roots. The parent's record therefore has the handled request ids of each node, and the answer is a durable announcement of the same commit.
Refusals are recorded too: otherwise a new root could admit a request whose rank has already seen it fail.

The answer follows the `JobStarted` vote, unlike Hydra's, which precedes the `exec`. So a missing program is an error of the call, not a hang. The requesting node confirms the delivery, and the root kills a
child without that receipt when the node dies. Its ranks would wait for a connection, and the parent's result for them.

A child that is ended, or has no survivor, ends a PMI-1 parent under every policy. The first version let a `tolerate` parent go on, which then waited in MPICH's accept forever.

## Slots

An owner keeps the slots of its dead ranks, or a queued job would take them before the respawn. Its children borrow only what exceeds them, and the borrowed counts are derived from the runs, not recorded.

- **Found by the simulator**, in 3 of about 3,300 schedules (seeds 558, 2063, 3687): a node ran more ranks than it had slots. The old root had reused the slot of a rank whose exit was not yet in the records. The new
  root counted both ranks as live, and the owner kept both slots. Now only recorded exits free a slot, and they are saved with the child.
- A strict "at once" refuses the usual loop of spawn, disconnect and spawn when the slots are exact, because the first children are still exiting. A request that would fit without the owner's other children
  waits up to 5 s. The cost is that such a refusal comes 5 s late.
- The root does not know the GPUs. A node's refusal returns a limit for that node, and the requesting node repeats the request with it. A loss before the start uses the same path, with the limit 0, so the root has no state for retries.

## The universe of a cold launch

mpirun starts a daemon on every host, and Hydra starts proxies on demand. banyan started only hosts with ranks, so `-n 1` in an allocation would have had one node.

| Option | Verdict |
|---|---|
| Join nodes on demand | The best, and not built. A join is a sequence of commits in the replicated log, which a cold tree lacks, and the root would need a second bootstrap. |
| Always start all hosts | A loop of small launches in one allocation would start every node each time, and an unused host that hangs would delay them. |
| Only with an option | The default would silently give a pool one node. |
| **Start them if the job is likely to spawn** | One rank, or the name of a spawn call in the executable or script. A wrapper around a model with several ranks still needs `--universe-size`, which the refusal names. |

## Speed

The goal was to spawn 64 ranks twice as fast as under the library's own launcher. Seconds from the call of `MPI_Comm_spawn` until an allreduce and the disconnection have ended, for one parent on one node
(`spawn time 64` of `tests/system/programs/mpi/spawn.c`). The launchers alternate, on 22 CPUs that other work also loaded, so only the ratios mean much.

| Library | banyan | Its own launcher | Ratio of the medians |
|---|---|---|---|
| Intel MPI | 2.33, 1.98, 2.04 | 9.09, 7.31, 3.85 | 3.6 |
| Open MPI 5, `btl=self,sm,tcp` and `pml=ob1` | 0.62, 0.67, 0.93 | 1.06, 1.26, 1.26 | 1.9 |
| Open MPI 5, defaults | 1.82, 1.81, 1.82 | 2.21, 2.29, 2.16 | 1.2 |
| MPICH 5 | 1.24, 1.08, 0.87, 1.16, 1.05 | 1.34, 1.19, 1.18, 1.51, 1.24 | 1.15 |
| No library: from a raw PMI-1 request until the last of 64 `date` has run | 0.037 to 0.054 | Hydra: 0.032 to 0.046 | 0.9 |

**MPICH and Open MPI miss the goal.** The launcher's whole part is the 40 ms of the last row, and the rest is the children's `MPI_Init`. UCX's constructor spins for 0.4 s in each process, and half of MPICH's samples are in
`sched_yield`. Open MPI's defaults add a `sleep(1)` in its OFI component, and one child then takes 1.70 s. The settings that remove these choose the program's transport, and were rejected as defaults for
[any launch](mpich-start.md).

### Profile

`perf record -e cpu-clock -F 1000 -g` of the whole launch, with one parent and 64 children on 8 CPUs of a loaded machine:

| Share of the samples | MPICH 5, libfabric's TCP | Open MPI 5, `ob1` | Open MPI 5, defaults |
|---|---|---|---|
| All samples, in CPU seconds | 6.6 | 4.8 | 4.8 |
| banyan's processes | 1.3% | 1.1% | 2.1% |
| The ranks, in `sched_yield` | 28% | 48% | 39% |
| Page faults | 16% | 3% | 4% |
| The dynamic loader | under 4% | 6% | 8% |

### A second design: fork instead of exec

A launcher without any cost would gain 2%, so a second design must shorten the ranks' own start. The guess was that loading the libraries and running their constructors 64 times is most of it.
A [prototype](not-landed/fork-server.md) does both once per node, and forks the ranks before `main`. Seconds on the same CPUs, alternately; every sum was right:

| Library | `exec` | Fork server | Its own launcher | Own launcher over `exec`; over the fork server |
|---|---|---|---|---|
| MPICH 5 | 0.88, 0.81, 0.82, 0.71 | 7.65, 0.79, 0.76, 0.74 | 1.21, 1.66, 1.53, 1.96 | 2.0; 2.1 |
| Open MPI 5, `ob1` | 0.85, 0.58, 0.58, 0.59 | 0.77, 0.60, 0.57, 0.55 | 1.53, 0.98, 0.90, 0.89 | 1.6; 1.6 |
| Open MPI 5, defaults | 4.60, 2.88, 1.84, 2.81 | 1.89, 1.79, 1.93, 2.69 | 3.05, 2.59, 2.64, 2.41 | 0.9; 1.4 |

The ratios are of medians. The 7.65 s is unexplained. With Open MPI's defaults both designs take about 1.8 s or about 1 s more, which fits its `sleep(1)`, and four runs cannot tell them apart.
So the guess was wrong: most of the time comes after `main`, where ranks initialize their transports and poll for each other. The fork server is not landed.
MPICH's 2.0 is no gain over the 1.15 above: the launcher is the same, and Hydra's ranks lose more when CPUs are fewer. **The goal remains missed.**

## A death in a starting child

With `tolerate`, a child that lost one of two ranks before `MPI_Init` failed its owner, although the parent had spawned again and finished. banyan had ended the other rank, and counted that as the child's failure.
An independent tester found it. Letting every failure pass that follows a tolerated death was rejected, because it would hide a later `MPI_Abort`. The node now says that its abort follows a death before the first fence, and only such a child
is withdrawn. On one node, Open MPI had instead got the fence's error and aborted with 14; it is now ended as on several.

## A timeout of `test_ulfm`

That test once timed out under load, and its output was not kept. Its recipe was repeated on 3 CPUs under `tools/steal_cpu_time.py`, with a backtrace of every rank prepared for any run over 25 s. **None failed**, so the cause is unknown.

| Program | Stolen time | Concurrent jobs | Runs | Slowest |
|---|---|---|---|---|
| `shrink`, Open MPI's defaults | 40% | 3 | 162 | 2.3 s |
| `shrink`, `ob1` | 50% | 4 | 472 | 1.6 s |
| The same, with random ranks stopped for 1 to 80 ms | 20% | 5 | 576 | 1.7 s |
| `respawn`, defaults | 30% | 2 | 40 | 6.3 s |
