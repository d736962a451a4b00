# Deaths during Open MPI's handshake

**Problem.** Six hangs and wrong statuses had one cause. Each client guessed from its last lookup whom it waited for, and a child was replaceable only until its first fence.

**Design.** The daemon follows the handshake by its keys (`src/pmi/open_mpi_handshakes.hpp`). Each lookup names the ranks that it needs, and the root ends it with any of them.
The root's own list of ranks gives the library's release, and whether other ranks wait.

| Question | Rejected | Chosen |
|---|---|---|
| Whom does a connect wait for? | The publisher of a looked-up name: ports also travel in files | The port begins with Open MPI's hash of the namespace, which the root computes for each running job |
| The port's rank, or its job? | The rank: after its death a survivor may accept | The job |
| When has a child connected? | After `PMIx_Connect`: three exchanges follow, and an error there aborts `MPI_Init` | At the last exchange |

## The sweep

`spawn_faults.c` kills a rank or its daemon before each request of a spawn of two ranks by two. With the default policy, no run hung, with Open MPI 4.1, 5.0 or MPICH 5.
With ULFM, the fixes for the reported bugs left every death of a root after `PMIx_Connect` fatal:

| Change | Child's rank 0 dies in steps 4 to 9 | Its node dies |
|---|---|---|
| The lookup fails | 3 of 6 loop in `ompi_comm_nextcid`, and print gigabytes; 3 abort or crash later | not run |
| It returns the root's own value, which is neutral in a minimum or maximum | No hang, and Open MPI 4 passes all 6. Open MPI 5 gets SIGSEGV in 4 of 6, when the death event reaches a communicator without collectives | not run |
| The event comes 0.5 s later | 18 of 18 have status 0 | 12 of 18 hang: only the lost node knew that the child was still connecting |
| The root records the connection | | steps 4 to 7 pass, and are in CI |

The own value is returned to a spawn's parent, and in an accept or a connect [if the peer's root has ended](bugs/client-death-hangs-ulfm-accept.md). Between two roots that both go on, one could get the real value, and the two would disagree on the communicator's id.
Holding the event exactly until the step's end would need a message from the root's node to all others.

Two failures remain in Open MPI 5, and need no event of banyan's. A parent's death from step 4 on makes its other ranks loop (`open_mpi_loops_after_death_in_spawn`).
A closed TCP socket in the last exchange can still crash a parent's rank. My first runs also lost survivors to SIGPIPE, so the program ignores it.

With `tolerate` and no ULFM, a rank that waits in MPI for a dead rank of its own job still waits, and so does MPICH after the child's last barrier.
