# An independent check of the resident tree's operation

The findings are model-labelled: a model that wrote none of these features made this check. It covers the changes since bcccb18c, with local nodes on one loaded machine.

## Promises and evidence

Each rank of the **fault runs** appended its start, a line every 50 ms and its end to a file. Two submitters mixed ensembles, priorities, dependencies, retries,
attempt limits and failing programs, and a third client recorded `wait --any`. Every few seconds one of these happened to the 6 nodes, one of them a spare: a node or
the root was killed, or paused for 1 to 6 s; `nodes add`; a kill of all processes, or `stop --keep-queue`, and then `start --resume`; or two of them at once.
Seven runs of 15 to 150 s had 7,127 jobs, of which 6,786 were confirmed, and 9,558 attempts. The last two ran with the fixes below.

| Promise | Evidence | Result |
|---|---|---|
| A confirmed job is not lost | Fault runs: each has a logged result. Nodes that end in turn | **finding 1** |
| One outcome per job | Fault runs: `wait --any`, `wait` before and after the last `stop`, and the log agree; a success has the end of every rank | kept |
| Never two runs at once | Fault runs: the attempts' intervals. A paused node during `stop --keep-queue`, `kill`, and a kill of all other processes | **finding 2** |
| A dependent starts after its dependencies' success | Fault runs | kept |
| Priority, then submission | 45 jobs through a failover, a join and two resumes | kept |
| At most `--retries` + 1 attempts; one `--signal` per attempt; `--time-limit` spans resumes | Fault runs, and one case with a failover and a resume | kept |
| A job on one node starts once, without its second commit | 17,471 jobs without retries through 29 elections: each ran once and succeeded | kept |
| `log --follow` misses no event | It printed the results of all those jobs | kept |
| `kill --name` prevents a retry | The tree was killed before the job had ended; the resume did not retry it | kept |
| No shared GPU or rendezvous port | 24 members locked a file for each, on a list of 3 dummy devices, through a failover, a join and a resume | kept |
| A torn record destroys nothing | 25 cases: 5 files truncated, corrupted, emptied, extended or removed. 13 refusals changed no byte, and 11 resumes lost no job | **finding 3** |
| Only the owner reads the records | Modes 0600 and 0700 under `umask 0`; no environment remains after `stop` | kept |
| A resumed job keeps its excluded hosts | From reading `NodeTranslator`, then run | **finding 4** |

Not checked: a real power loss (a killed process keeps its page cache), partitions, several machines, another user's or queue's store, a resume across releases, real GPUs, PyTorch and JAX.

## Findings

1. **Fixed: a tree's gradual end failed queued jobs.** When the daemons ended one after another, even by SIGTERM from a shell loop, the root committed the first death and
   refused every queued job that needed all nodes. That result is final, so the resume restored none of them, in 4 of 4 runs. The existing tests had ended all processes at once,
   or the root first. A queued detached job is now refused only 10 s after the latest death or failover, which also lets a prompt `nodes add` save it. Waiting for ever would
   have broken the documented refusal. A tree that loses a node, runs for over 10 s and then ends still fails those jobs.
2. **Fixed: two attempts ran at once for 2.1 s.** A resume of a loopback tree skipped the lease wait once all nodes refused connections, but it does not probe those that are recorded as dead.
   A paused one still had running ranks. It now waits if the store has both dead nodes and running jobs. Trees on real hosts always waited.
3. **Fixed: a store without its `jobs` file resumed as an empty queue**, with no message. A tree whose root never wrote had no such file either.
   `start` now writes an empty one before `tree-1`, so every store has one, and its absence is an error.
4. **Open: a job forgets an excluded host that the resumed tree lacks**, and runs there after `nodes add`. The store has node indexes, and needs the names.

The last is a [known issue](../docs/known-issues.md) with a reproducer. The tests of the first two, in `test_resume.py`, failed without their fixes.

## Changed tests

The review covered the tests that were modified since bcccb18c, up to 67dd301b. No fault test's time limit, seed or count was relaxed. These changes do check less, or something else:

| Test | Change | Judgement |
|---|---|---|
| `MembershipCluster`'s invariant that no expired lease is extended | allows for the CPU wait of the node and the root | It follows the new rule for overload. That wait is zero except in the overload tests |
| `OverloadStartsFewCandidates` | reports its pauses as CPU waits | The same pauses and limit, but no longer an overload that the kernel does not report |
| `test_flow_control.py` | three saturation cases are `release_only` | Less coverage under sanitizers; the release build is unchanged |
| `AutoCollectsInAJobThatCanOutliveADeath`, `AutoCollectsInAnMpiJobOnceANodeHasUsedLibbanyan` | removed, and limited to a job without a backup | The behaviour changed on purpose, and `test_default_fence.py` became stricter |
| `ScanAvoidsSilentNodes`, `FetchIsReroutedWhenGatewaysDie`, `ReadAheadPassesThroughGateways` | look up the gateways; the last has twice the nodes for the same ranks | The same numbers of faults, and the same limits |
| `queue_ends_with_tree.sh` | restarts with `--resume` | That is the feature's interface |
