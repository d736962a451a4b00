# Names and groups across jobs

**Problem.** Open MPI's spawn, connect, accept and join ended the job. They need a table of names, a collective over ranks of
several jobs, gets of another job's values, and notice of its deaths. Stores, fences and dead sets each belong to one job.

## The fence

| Option | Verdict |
|---|---|
| Generalize the job's fence to (job, rank) | Not built. Its store, stream, backup and proposals all index by rank |
| Each job passes its own fence, and the root joins the outcomes | Not built. The first job's confirmation would precede the last entry of the second, and a death in between breaks the promise |
| Values in the votes and in the root's announcement | Not built. One frame limits them to 17 MiB, and deaths would wait behind them |
| Values only on demand | Kept only for unfenced values. After a disconnection the other job ends, and takes its values along |
| Own fence, exchange along a tree of the group's nodes, one confirming vote | Chosen |

The exchange has no repair, because the loss of any of its nodes is a member's death. Failure needs no decision either. Nodes watch each
member's job, and fail the fence when the root announces that a member has ended. The root announces no success after that, and
announcements are ordered and durable. So the root keeps one record per pair of jobs, and nothing per fence.

A subtree gets only the values that one of its nodes reads. When a large job spawns one replacement, most nodes thus receive one value.
All values still pass the tree's top, and every call sends them again, also a disconnection. Sending only changes was not built.
The limit at first counted such a repeated value twice, so a second fence failed above half of `--store-limit`. An independent tester found that.

`group_fence_test` runs the real protocols in virtual time, with three jobs, random entries, pauses, deaths, lost nodes and new roots, and checks each success
when a rank sees it. It found a hang in 2 of 24 schedules with two new roots: a job's trim of its own fences retired every ballot of that job with the highest
subject bit, which half of my hashes had. My first guess, that the second root had not recovered, was wrong.
The tests fail without the confirmation (24 of 24 schedules), the restored watches (26 of 48) or the record of handled name requests (4 of 32). The first
needed a schedule of its own: no random one put a death between a job's own fence and the last entry.

## Names

Each request is a report, and its response a durable announcement in the same commit as its effect. A record of each node's latest request stops a new root from
repeating it, which would publish a first-read value a second time.

All of Open MPI's clients of a port publish the same key and look up the same answer. A queue of values does not suffice: the second client can look up
before the first. So a client holds its key until its own lookup has completed.

The first run hung for Open MPI's 600 s when a server had failed. A lookup now names the peer that it waits for, where the client can know it: the spawned child,
the publisher of the service, or that of the previous exchange. Open MPI 5 publishes services for the session, so they outlived a crashed server and would have refused its
restart. They now end with the job.

## What the libraries needed

| Observation | Change |
|---|---|
| Open MPI 5's job id is a 16-bit hash of the namespace, plus the number after `@`. By calculation, two of 300 jobs collide with probability 0.5 | The namespace ends with 15 more bits |
| PMIx 3.2 reported "unreachable" after a connection. Without `PMIX_VERSION` it reads another job's values under the wildcard rank | The variable is set. Answering under the wildcard would have returned one rank's value for another |
| Open MPI disconnects with a plain fence | Its fence across jobs counts as a disconnection |
| Open MPI 5 crashed in `PMIx_Get_attribute_string` for any info object | banyan's client initializes libpmix first |
| Open MPI passes its parameters to the child, including the parent's backing directory | The daemon drops those that it has set |
| Open MPI 5 aborts with "Socket closed" if a disconnected peer is killed before `MPI_Finalize` | None: it is the library's TCP transport |

## Connections that the launcher cannot see

A job of MPICH or Intel MPI waits for ever if a job dies to which it has connected. A default rule would have to end it, and must not end a job that has disconnected.
**No rule over PMI requests can do both.** Lines are those of MPICH 5.0.2; Intel MPI's source is closed, and it was not traced.

| Call | Source | Request to the launcher |
|---|---|---|
| Publish, lookup, unpublish | `src/nameserv/pmi/pmi_nameserv.c`, 38, 53, 61 | One each. All are optional: a port may travel in a file, and `MPI_Comm_join` sends it over the user's socket |
| Spawn | `src/mpid/ch4/src/ch4_spawn.c`, 61; `ch4_init.c`, 652 | The spawn, and the child's get of the port. banyan already uses both |
| Open and close a port | `ch4_spawn.c`, 226, 257 | None |
| Accept, connect | `ch4_spawn.c`, 412, 439 | None. The roots exchange their addresses over the fabric (312, 318) |
| Disconnect | `ch4_spawn.c`, 474 | None. It only frees the communicator (480) |
| Finalize | `src/util/mpir_pmi.c`, 203 | Postponed until the process exits |

Nothing in `src/mpi`, `src/mpid` or `src/util` calls `PMI2_Job_Connect` or `PMIx_Connect`, so another PMI version would not help. Nor can a launcher merely tell the survivor:
`PMI_dead_processes` lists ranks of its own world (`src/mpi/comm/ulfm_impl.c`, 10).

The proof is two runs with one rank per job, over libfabric's TCP provider. The client looks up the port, connects, sends a message, and gets `SIGKILL` 2 s later.
In the first run the server waits for a second message. In the second both disconnect before the death, and the server computes on. The requests are from `strace`.

| | Connected | Disconnected |
|---|---|---|
| Both jobs' first requests | `init`, `get_maxes`, `get_appnum`, `get_my_kvsname`, two gets | the same |
| The server's others, until the death | `publish_name` | the same |
| The client's others | `lookup_name` | the same |
| MPI requires | no hang | that the server is unaffected |
| The server under banyan | killed by its time limit of 25 s | status 0 |
| The server under Hydra, with two `mpiexec` and `hydra_nameserver` | killed by the same limit | status 0 |

So any rule treats both runs alike, and is wrong in one. Hydra ends only the process groups of one `mpiexec` (`src/pm/hydra/mpiexec/pmiserv_cb.c`, 186 and 348), which corresponds to an owner and its children.

| Option | Verdict |
|---|---|
| A successful lookup connects the two jobs | Wrong in the second run: the crash of one finished client would end an assimilation that serves hundreds. A test now forbids it |
| The same until the name is unpublished | Wrong in both directions. A server for many clients keeps its name, and one for a single client may unpublish right after its accept |
| End the server only if it then makes no progress | MPICH polls while it waits, so a wait for the dead client looks like one for the next client, or like computing |
| Inspect the ranks' sockets | Rejected on paper: an RDMA fabric has none |
| Intercept the MPI calls with the `LD_AUDIT` module | Not built, and the only option that could be exact. It needs the library's handles for each ABI, its Fortran and `PMPI_` entry points, and a map from ports to jobs. Static programs would stay as they are |
| The user says which jobs belong together | `wait --any` and `kill` already do that, and are [documented](../docs/mpi.md#connected-jobs-of-mpich-and-intel-mpi) |
