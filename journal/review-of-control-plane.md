# Review of the redesigned control plane

An independent tester read the replicated log, fence proposals, delegated probes, suspension and job results, ran them with real processes, and
reviewed the tests that those changes had altered. The machine's load average was 60 to 210, so the times are upper bounds.

## Promises, and what was recorded

| Promise | Scenario and record | Result |
|---|---|---|
| Launch: each rank starts once | Every job of the scenarios below appends its tag to a file | No tag twice; none missing for a job with its own status |
| Fence: success follows all entries and makes keys readable; all ranks see one outcome | Jobs of 1, 2, 3, 5 and 60 nodes loop over an allreduce of the iteration, with a put and get in every fourth, and log each outcome | Equal logs, also on ranks that then died |
| Fence and deaths: survivors know within 10 s | **Busy tree**: 400 resident nodes, four clients and an ensemble of 300. At a confirmation, the root and the largest minority are killed or frozen, twice in a row. Patterns: lowest, highest, every second, random, and about the successor's hosts | At most 2.3 s after a crash, 7.1 s after a freeze; 10 runs |
| A confirmed submission or result outlives the root and any minority | The same runs compare `run`, `wait`, `jobs` and the event log. Most small jobs lost all of their nodes | About 3,000 submissions and 1,500 results agree |
| No healthy node is lost | The same runs. Also 400 cold nodes, of which 50 to 90% freeze or crash, in six runs | None lost; the cold survivors knew within 4.9 s |
| A failover ends no job | 60 nodes, 101 root crashes in three runs, with 0, 3 or 25 daemons paused around each; 600 queued members | Every fence succeeded, and each member ran once with its status |
| A lagging node may host the root | 8 of 21 daemons pause while 5 to 11 submissions of 600 KB are committed, and the root crashes 0 to 0.3 s after they resume; 9 failovers | Every status is kept |
| Output arrives once and in order | Three members with two retries each, a stalled reader and three root crashes | 270,000 lines in order, in each of three runs |
| Unwritten results outlive `stop` | The root cannot write, and crashes 0 to 0.3 s into the stop, or while `stop` is paused | All 41 results in the log; 6 runs |
| A suspended tree loses no node | 24 nodes suspended twice for 2 to 30 s, in random order over up to 2.8 s; 9 runs | No death, no failed job |
| A dead node does not run beside its rerun | One node is suspended until its retry runs | Its rank ran for up to 10 ms after `SIGCONT`, until the watchdog was scheduled. It got no result from banyan |
| A replaced root changes nothing | Resumed after 12 s | It exits within 1 ms |
| Stored files open in later releases | `wait`, `log`, `stop` and `start` on the tree file and log of a stopped 0.3.0 tree | Correct. A running 0.3.0 tree is refused with its release |
| Messages, pauses, partitions, and all of the above through the promise checker | `resident_schedules`, `random_schedules`, failover, root replacement, the bound and repeated outages, with `PROMISE_SEED` 7331 or 7332 | All pass. Four cases first failed to execute a binary that was being relinked |

6,000 fresh schedules of `admission`, `admission-overlap`, `failover-in-fence` and `attached-failover-twice` passed too.

Two runs of the busy tree were first reported as failures by the tester's own check: `run --detach --no-wait` returned 125 for a job whose node was lost
during its launch, which is the documented status.

## Fixed: a new root could continue from a stale log

A new root adopted the newest log as soon as all live nodes had answered, even if they were no majority of the nodes that had been live when it was written.
0.3.0 has the same rule. The quorum of heartbeats shrinks as soon as deaths are committed, whether or not the survivors hold the log:

1. 7 of 15 nodes lag, so the other 8 commit a batch.
2. 7 of those crash, and are declared dead by the rest.
3. The root is lost with the eighth, before the lagging nodes have caught up.

The new root then forgot confirmed decisions. If the survivors had only parts of a snapshot, it would by reading have waited forever.

`LaggingNodesTest` has this schedule. One run with real processes showed it too: on 4 nodes, `ptrace` stopped the main threads of two daemons, four submissions were
confirmed, and the other two daemons and then the root were killed. Before the fix the tree ran on, and `wait` did not know the last job. After it the tree stopped 0.1 s after the election.

| Option | Verdict |
|---|---|
| Declare deaths only once a quorum of the survivors holds the log | Not built. It closes the window without ending the tree, but puts a snapshot's transfer within the 10 s of a death. |
| Put the committed log position into heartbeats, and adopt any log that reaches it | Not built. The tree would survive if nothing is missing, but the position crosses threads and needs a proof of its own. |
| **Require the majority, and otherwise stop the tree** | Built. The event log has the cause, and what commands have confirmed. |

The cost: the tree now also ends if half of the nodes die, and the root is lost in the one exchange before any survivor has the batch that records those deaths, although
nothing may be missing then. The fault model already ends it for "half of them and the root".

## Changed tests

| Test | Change | Verdict |
|---|---|---|
| Fence checker | A fence may succeed if all participants are cut off with the root | No promise is weakened: they have all entered and are not yet dead, and the death checker still rejects a success after the declaration. It was wider than the design, and now applies only to a fence on one node or on all nodes of its job |
| First-cause checker | A lost node may be the cause if it failed within 0.2 s after the first deaths | A documented change of which failure is named; the job fails either way, with all dead ranks. Too wide: it is now 25 ms unless there is an outage or a loss of the root |
| Queue-order checker | A job may pass on nodes on which a rank has failed | **Weaker**: any job's failure exempted a node for good, on trees of 7 to 12 nodes. Now only a failure in the passed job's own submission does |
| `ControlTreeTest` | 2 s to settle instead of 1 s | **Weaker**, and not needed: restored. Its bounds on pending announcements are stricter, and the nodes' logs are bounded in `replicated_log_test` |
| `log_collector_test`, `RecordFetchTest` | Deleted with their frames | The two fetch cases have equal replacements. The three cases of adoption are now reached only by random schedules; no planted bug has confirmed that |
| `bulk-requests` | Bounds the uncommitted bytes, not the whole log | Equal: the log now is the state, and `busy-pauses` bounds its size |
| Mutation "acknowledge a rank's failure before its commit" | Replaced by a unit test | By reading, the unit test asserts that property directly; the mutation was not run against it. Why the simulator misses it is still not known |
| Other mutations, trigger frames, `declaration_delay` | Follow the new code | Equal; every trigger names an existing frame. Changed trigger lists change the schedules of old regression seeds, which so guard less than their names say |
| `expected_failure_62000034` | Three regression seeds | Stricter; seed 62000034 passes too |
| `stream` case | Any number of nodes may be lost | Stricter |
| `BufferedHeartbeatsDoNotRenewTheLease` | The daemon exits 8 s after it resumes | Equal for the lease, which the watchdog enforces |
| Two cases of `job_protocol_test`; `fence_test` | Longer reasons; no record left instead of one | Stricter |
| `test_sigterm_still_ends_a_node_of_a_slurm_job`, `test_every_command_refuses_the_tree` | Replaced, for documented changes of behaviour | Each replacement asserts the new behaviour in full |
| `tests/promises`, `tests/system/resident`, `test_failure_detection.py` | Scheduling markers | No limit, seed or workload has changed |

## Left as it is

- A suspended majority outlives the rest of its tree. If 4 of 7 nodes are suspended for a minute, the root's side ends, `wait` gives 125, and on resumption the 4 elect
  a root and run on. That is the behaviour of a partition, and `stop` keeps the tree file under a new name for it.
- A report of 0.3.0 has no `job_id`, so `wait --report` after `stop` empties it, as 0.3.0 did.
- Not run: `tools/mutate_core.py`, trees of over 400 real nodes, sanitizers, and a suspension by a real `scontrol` beyond the existing tests.
