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

**Open.** MPICH and Intel MPI connect without the launcher, so a death does not reach the other job unless it is the parent.
