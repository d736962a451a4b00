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
| The same with MPICH | Fixed: the death of the requester ends the child |
| MPICH waits for a child that has exited with 0 before `MPI_Init` | Fixed: rank 0 of the child must read the port before it exits |
| Open MPI returns the error only to the root if the child ends before the connection. The other ranks wait, or take the root's next spawn for theirs | Fixed: see below |
| A negative count, or 0 with Open MPI 4.1, returns an error to the root alone, and no refusal is printed | Fixed for 0: the daemon refuses it. Open for a negative count, which the argument check of all three libraries rejects before any PMI call |

## Spawns that cannot connect

The rule: if the library cannot tell all ranks that a spawn has failed, the side that would wait is ended with the cause.

- **Open MPI.** `ompi_dpm_connect_accept` returns from a failed lookup before the broadcast in which the other ranks wait. Ending the job always would stop a ULFM program that can
  spawn again. With Open MPI 5 and `continue` or `tolerate`, the daemon therefore answers the lookup with the name of the child's ended rank 0. The root broadcasts it, and `PMIx_Connect` fails on all ranks.
  Open MPI 4 has no ULFM, and is ended.
- **MPICH's parent** waits in an accept on its own fabric, without a timeout. The child's get of `PARENT_ROOT_PORT_NAME` is the last step that banyan sees.
- **MPICH's child.** Checking the requester only at that get was rejected on paper: a silent node is declared dead seconds later. So the requester's death always ends the child.
  The cost is that with `continue` or `tolerate` it also ends a child that has disconnected and could go on.

A death of any other rank during the connection, or of an Open MPI root after its first exchange, remains a case of the known issue about MPI calls that involve a dead rank.

The check did not cover Intel MPI, mpi4py, real hosts, partitions, several faults in one run, and the slots of children under faults. Fences across jobs ran only inside connections and disconnections.
