# MPI start-up with more ranks than CPUs

## Problem

At 64 x 16 on 32 cores Open MPI 5 took either 7.8 or 11 to 14 s, against PRRTE's 7.8 s, and MPICH exceeded
the timeout under both launchers. In profiles at 16 x 16 on 8 cores the ranks took over 96% of the samples,
so the servers' speed was not the cause. Unless stated otherwise, times are seconds on 32 idle cores.

## Open MPI: timer slack

A rank waits for a fence with `usleep(100)`. The wake-ups of 1,000 waiting ranks can fill all cores, and
then the late ranks, which everybody waits for, run slowly. Late ranks get later, which fits the two modes.
One run each, set by a wrapper:

| Timer slack | 50 us (default) | 1 ms | 4 ms | 16 ms | 50 ms | PRRTE |
|---|---|---|---|---|---|---|
| Time | 10.19 | 5.98 | 5.87 | 5.88 | 6.07 | 7.23 |
| CPU time | 321 | 160 | 147 | 146 | 147 | 212 |

Chosen: 50 us per rank that shares a CPU, 1.6 ms here. On a busy machine 4 ms took 6% less CPU time than
that (three runs each), but it would also lengthen every wait of MPICH 5 below. Later runs of the chosen
value were slower than this table suggests: 7.34, 8.22 and 6.63 against PRRTE's 12.57, 7.72 and 7.29.

## MPICH 5: its progress throttle

Wrong guess: that `MPIR_CVAR_ENABLE_HEAVY_YIELD` alone makes a waiting rank sleep. It needs
`MPIR_CVAR_CH4_PROGRESS_THROTTLE` too. Two runs each; an allreduce on 4 cores is in ms.

| Setting | Allreduce, 1 x 8 | 4 x 8 | 8 x 16 | Start-up, 64 x 16 |
|---|---|---|---|---|
| Default | 8.9, 11.6 | 113, 115 | 544, 587 | 20.9, over 35 |
| Heavy yield | 11.8, 8.2 | 90, 94 | 391, 394 | over 30, 20.1 |
| With the throttle after 64 polls (chosen) | 0.41, 0.36 | 1.9, 1.5 | 5.9, 5.5 | 20.3, 19.3 |

## MPICH 4: the ranks' priority

It spins in its start-up barriers and never yields. Samples of `wchan` showed the other ranks queued on the
kernel's locks for System V shared memory, whose holders wait for a CPU behind the spinning ranks.

| Option | Outcome |
|---|---|
| A time slice of 100 us | No gain. Two spinning processes still alternate at each 4 ms tick |
| `SCHED_IDLE` | 19.2 against 5.5 to 12.4 for the other options (8 x 16 on 4 busy cores, one run) |
| One session for all nodes, and so one scheduling group | 7.6 to 8.0 against 4.6 to 5.6 (the same size, with other load) |
| Nice +15 and `SCHED_BATCH`, as above 16 ranks per CPU until then | 27.4, 26.8, 22.5; Hydra: over 50, 25.6, 22.4 |
| Normal priority, alternating with the first two of those | 18.0, 19.4 |
| The same with the threshold at 32 ranks per CPU (chosen) | 23.6, 20.9, 19.9; Hydra: 24.6, 24.0, 21.5 |

The threshold is the smallest that covers this job, and leaves jobs of 64 ranks per CPU as they were. With
32 spinning ranks on one core, in 1 to 8 nodes without `CAP_SYS_NICE`, no node died in 15 s.

## 4 x 4

MPICH 4 remained 6 to 10 ms slower than under Hydra until the second round of small-jobs.md.
Medians of 15, in ms from the command's start:

| | Last rank in `main` | First barrier done | Last rank finalized | Launcher exits |
|---|---|---|---|---|
| banyan | 69.9 | 79.7 | 105.3 | 109.3 |
| Hydra 4 | 64.6 | 74.2 | 98.9 | 101.9 |

PMI adds 1 ms. The ranks start 5 ms later, because Hydra starts a node's ranks at its plain callback, and
banyan after TLS, the commit and the prepare vote (small-jobs.md). Moving each rank to its own CPU before
`execve` gave 109.0, 108.6 and 106.4 ms against 111.4, 108.8 and 109.4, and leaving it bound there 108.9,
105.8 and 105.5; Hydra took 100 to 107. Neither closes the gap, and both ignore other load. Not kept.

## A repeat on a contended host

At 4865064 Open MPI 5 took 20.15, 8.14, 6.85 and 7.21 against PRRTE's 20.56, 9.46, 8.12 and 6.93, and
MPICH 5 took 20.5 and 19.3 against Hydra's over 35 and 25.1. In two earlier rounds the virtual CPUs waited
for the host a third to a half of the time. One round timed out without output. In the other, banyan failed
a correct Open MPI 5 job: a rank "exited with status 0 before it finalized". `PMIx_Finalize` waits only
2 s for the server, and pausing the helper reproduced the failure. The daemon now holds back such an exit
until the helper has handled what its clients wrote, or for 5 s.
