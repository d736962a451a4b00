# Independent check of child jobs, connections and steps

A tester who had written none of it ran Open MPI 4.1, Open MPI 5 and MPICH 5 on cold and resident trees of five local nodes.

## Method

Each rank appended its start, calls and results to one file. One fault per run came at a random time during a loop of spawns, a loop of connections between
two jobs, or concurrent steps: a killed rank, or a daemon or root that was killed, stopped for 3 s or stopped for good. The record was checked for a second start of a
rank, different results of one spawn, wrong sums, ranks that remained, a hang of 32 s, output missing from a successful run, and failures after a mere pause or a resident root's loss.

| Runs | Result |
|---|---|
| 105 before the fixes | 2 hangs, and 1 spawn with different results on two ranks. A cold root's loss ended the job with 125, because only a resident tree replaces it |
| 80 after them, without pauses and without the loss of a cold root | No violation. Every job had ended 8.5 s after a daemon's stop |

24 spawn requests per library had unusual or bad arguments, counts, directories and host files, and 15 commands tried `--reserve` and `tolerate`. 20 concurrent steps never exceeded their 4 slots.

## Findings

| Fault | Outcome |
|---|---|
| With `auto`, the loss of the node with all of a parent's ranks left its child waiting. Only a node with a live rank ended a job | Fixed: the root ends the children |
| With `tolerate`, a child that was killed because of its requester's death counted as a survivor, so a job without any had status 0 | Fixed |
| With `tolerate`, an Open MPI child waited in `MPI_Init` for a dead requester | Fixed: its lookup names that rank as its peer. The child then aborts, which fails the owner |
| The same with MPICH | Open: banyan does not see the connection, so it cannot tell such a child from one that can go on |
| MPICH waits for a child that has exited with 0 before `MPI_Init` | Open, for the same reason |
| Open MPI returns the error only to the root if the child ends before the connection. The other ranks wait, or take the root's next spawn for theirs | Open |
| A negative count, or 0 with Open MPI 4.1, returns an error to the root alone, and no refusal is printed | Not pursued: the call is erroneous |

Not checked: Intel MPI, mpi4py, real hosts, partitions, several faults in one run, and the slots of children under faults. Fences across jobs ran only inside connections and disconnections.
