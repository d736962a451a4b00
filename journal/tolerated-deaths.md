# A job that succeeds after a death

## Problem

A ULFM program that had survived a death and finished its forecast got status 137. `--retries` then ran it again over its results, and `--after` failed its dependents.

## Options

| Design | Outcome |
|---|---|
| Keep one list of failures, and replace the status by 0 at the end if only deaths are in it | Rejected. The first cause would still be the death, so a later time limit would give 137 and a retry, `kill` would not give 143, and the launcher would have been told that the member had failed |
| **A tolerated death is no failure** | Chosen. The root keeps such deaths in a second `JobFailures`, which gives the warning, and the status only if no rank survives. Retries, dependencies, the event log and the stored queue needed no change |

A daemon merges the failures of a few milliseconds into one report, which has only the first one's status. A survivor's non-zero exit could hide behind a death there, so a report
now holds either tolerated deaths or other failures.

A rank that had finished on a node that is lost later does not count as the survivor. Its `RanksFinished` can overtake the report of a non-zero status, so only a live node's vote
proves a success.

## Replacing the dead

`examples/respawn.c` was the first program that shrinks and spawns. It found two faults:

- Its first request failed with "0 free slots". The survivors had seen the dead rank's TCP connection close, and their request overtook the report of the death.
  A request of a job that continues after deaths now waits up to 5 s for slots.
- On one node of a machine without a network, parent and child could not reach each other. Open MPI connects jobs only through TCP, and a tree of one local node had not set the loopback interface.

Two hangs and failures were the programs' own. Open MPI's `MPI_Finalize` waited forever in `ompi_dpm_dyn_finalize` until the example freed its merged communicators.
MPICH's children exited while their parent was still mapping their UCX segments, in 6 of 8 runs under Hydra and in some under banyan, until the spawn benchmark ended with a barrier.

At 256 nodes on 22 loaded CPUs, a recovery of 1.74 s after a daemon's crash had these parts: 0.07 s until the survivors had agreed on the failure, 0.22 s for the shrink, 0.82 s in `MPI_Comm_spawn`
with the child's `MPI_Init`, 0.22 s for the merge, 0.28 s for the split, and 0.13 s for the first step. All 255 survivors poll meanwhile. On an idle machine the whole takes 0.8 to 0.9 s.

A spawn of 64 ranks is 1.0 to 1.7 times as fast as under the library's own launcher, not 2. The libraries' initialization seems to dominate: a spawn of only 2 ranks takes 1.5 s under
PRRTE, one of 4 takes 1.5 s under banyan, and selecting Open MPI's components saves 1 s of the 1.66 s. It has not been profiled.

## mpi4py 4.1.2

The spawn (1 and 2 ranks), dynamic-process (2 and 3), pool and futures tests pass with Open MPI 5.0.11 and MPICH 5.0.2, on one node and on four, as under the libraries' own launchers.
A `sitecustomize` module counted the spawned interpreters, and the counts were equal: 76, 132, 6 and 120. The tests ran in a namespace with only loopback, with `pml=ob1` and with MPICH's OFI module.
Under Open MPI's own `mpirun`, the futures tests crashed in one of two runs, and `respawn.c` in its only run.
