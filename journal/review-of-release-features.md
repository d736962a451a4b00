# Independent check of the PMIx client, PMI-1, joins, resumes and child jobs for 0.4.0

By a tester who wrote none of the product. The programs and checks are in [`tests/promises/features`](../tests/promises/features/check_features.py).
Each rank appends its calls and results to one file, and the checks compare that with the times of the faults. All runs used local nodes on a heavily loaded machine.

The **faults** were a killed rank; a killed, frozen or paused daemon or root; a join; and a kill of all processes or `stop --keep-queue`, followed by a resume.
The **libraries** were Open MPI 4.1 (Debian's and conda-forge's) and 5.0, MPICH 5 and Intel MPI, and for jobs without a spawn also MPICH 4.0.

## Promises

| Promise | Scenario and check | Result |
|---|---|---|
| A fence succeeds only after all entries, never after a member's death, and with one outcome | `fences`: three jobs run `PMIx_Fence`, `PMIx_Connect` and `PMIx_Group_construct` over random subsets, within and across jobs, with both clients and all `--fence-data` modes. One job runs barriers through libpmi and `PMI_FD` | kept |
| Fenced values are readable | Four gets per rank and fence, of new and replaced values of 40 to 4,000 bytes, compared byte by byte | kept |
| A fence fails within 10 s, and only with a cause | The same runs. The root is lost or paused, or a node joins, 0 to 4.2 s after the deaths | kept; **findings 3 and 5** |
| Each survivor of each job gets each death once, within 10 s, and no false one | The same runs, also at 2,000 nodes with 12 deaths among 1,300 ranks | kept; **findings 3 and 5** |
| Other jobs' values may take `--store-limit` | By hand, with timeouts, 500 pending fences, finalized members and refreshed gets | **finding 2** |
| The end of a connected job ends or notifies the other | `connections`, with Open MPI; by hand also `kill`, a time limit, an abort and an early exit | kept |
| Pauses, failovers and joins end no spawn or connection | `spawns` and `connections`, all libraries; each reduction is verified | kept |
| A child starts once and whole, or no rank of it remains; no node exceeds its slots | `concurrent_spawns`: six ranks of two members compete for 21 slots through six faults | kept |
| A death ends parent and child within 15 s; a success covers all ranks and their output | `spawns` | kept |
| No side waits for a spawn that cannot connect | `failing_spawn`: 187 combinations of library, policy, failure and failing rank | kept, except for a parent's rank that waits for its dead root, which is a known issue |
| With `tolerate`, a death in a child does not fail the owner | The statuses of those runs | **finding 1** |
| Intel MPI's children | By hand: merged communicators, three children at once, `MPI_COMM_SELF`, odd and long arguments, aborts on either side, a child that outlives its parent | kept; **finding 4** with MPICH |
| A join completes, or leaves no daemon | `interrupted_joins`: the root, a node, a joiner or the command is killed or paused within 80 ms | kept |
| 65,536 nodes in a tree's life | `index_limit`: 511 joins of real daemons, then `fences` on the last indexes, the refusal, roots on the last nodes, and a resume | kept |
| A confirmed job succeeds through its retries, never runs twice at once, and follows its dependencies and priority | `queue`, with MPI programs, their children, and steps; `interrupted_resumes`: six resumes are killed, and then two race | kept |

## Findings

1. **A wrong status.** With `--with-ft ulfm`, one of a child's two ranks dies before `MPI_Init`. The parent spawns again and finishes, but has status 1, and `--retries` repeats it.
   If both ranks die, the status is 0. The end of the child's other rank counts as a failure.
2. **A second fence across jobs counts the same values twice.** 2.4 MB pass one fence with a limit of 4 MiB, and the next ends both jobs.
3. **Saturated CPUs delay deaths to 15 s at 2,000 nodes.** Ranks that repeat failed fences without a pause fill 11 CPUs, which is outside the bound's 25 ms per exchange.
   All three such runs of PMIx jobs missed the 10 s. In two, at most 3% of the events were late, by up to 3.4 s. In the third, the root was replaced just before the declaration,
   bypassed healthy nodes and flattened the tree; all ranks then learned of the deaths 7 s later. With 0.9 or 1 s of sleep after a failed fence, the worst time was 7.1 s.
   The large case has that sleep by default, because one machine stands for 2,000; `fences:auto:2000:0` is the first load.
4. **MPICH 5 hangs in a reduction over a merged communicator if several nodes have one host name.** So it does under Hydra. With a host name per node it passes.
5. **One large run with that sleep lost a healthy node, and delivered all deaths after 12 s.** It had 8 shared CPUs, and was the first after dbdc2303; four earlier ones had passed.
   The root stalled for 0.8 s and was replaced without a fault, and the lost daemon was silent for 4.4 s, which suggests starvation. The cause was not established, and that commit is not ruled out.
   The same seed, 1046050939, then passed on 11 CPUs, and did not on 8.

Findings 1 and 2 are fixed (fdb25b3e, c0c33f43). Their reproducers pass, and so do 24 further deaths in a starting child. The others are [known issues](../docs/known-issues.md).

Two reports in about 700 small runs were the checker's own mistakes. A server whose client dies between two connections rightly waits: it now gets another client, and must serve that or end.
And the child of a dead requester may be ended before it records its start.

## The reproducers of the earlier audit

33 of 37 pass. The other four cannot run, because they need libpmix 7 or 5.0.12, which neither Debian nor conda-forge has.

## Not checked

Several machines, partitions and packet loss; a real power loss, since a killed process keeps its page cache; a resume across releases; the timing of a ULFM respawn; mpi4py;
real MPI programs, spawns and resumes above 9 nodes; PMIx fences across the members of a cold launch, except by hand.

## On 32 idle cores

At b06b9cbd, 308 small runs and both runs at 2,000 nodes kept every promise. The case of all node indexes had reached index 59,139 when its 325 s ended, and was still advancing.
