# Independent check of the promises before 0.4.0

An independent tester, who wrote none of the product, listed the promises of the brief and of `fault-model.md`, `api.md`, `messaging.md`,
`launch.md` and `ensembles.md`. `promise_load` recorded each rank's calls and results while nodes failed, and the checker compared those records with the fault log.

    tests/promises/check_full_size.py    # a new seed; 2,000 nodes on 100 network namespaces, one rank each

## Promises

| Promise | Source | Checked by |
|---|---|---|
| Every rank starts once, with a unique rank and the same job map, within 60 s | Brief | Every scenario. In four, 0.6% of the nodes refuse or hang, 2% start up to 3 s late, and spares replace them |
| A failed launch leaves no process after 30 s | Brief | More bad hosts than spares; the launcher is killed as the ranks start |
| A fence succeeds only after all have entered, and has one outcome on all ranks | Brief, fault model | Every fence, over all survivors and over subsets |
| A death fails the fence within 10 s, and the error names the lost ranks | Brief | Every scenario with a death |
| After a success, every key is readable, also of dead owners, within 10 s | Brief, API | A streamed table of 10 MiB. A quarter, every fourth, three quarters or all but one freeze or crash before the first get. Each survivor reads 32 random values, and one in 64, or the only one, reads all |
| The backup may pause, and its loss alone ends nothing | Fault model | It pauses for 3 s as three quarters freeze; it is killed before the first get |
| Messages arrive in order, once and intact. Delivered means received, and a send fails only after a death | Brief, messaging | Every send and receive of a skewed load |
| All survivors learn of a death within 10 s, and equal epochs mean equal sets | Brief | Every scenario with a death, also during rolling pauses of 280 nodes and a loss of the root |
| A dead node is fenced out, and its ranks end within its lease | Brief, fault model | A quarter of a resident tree is cut off, and reconnected just after the verdict |
| A pause of 3 s causes no death and no resent message | Brief, fault model | 5% of the daemons, then the root with another 5%, cold and resident |
| Replacing the root ends no job, and each queued job runs once | Ensembles | 400 jobs on 32 slots beside the load. One root crashes during a submission, and the next freezes with 5% of the nodes |
| Nobody dies while a third process reaches both ends | Fault model | Separate experiments, with real processes and on the simulated network |

## Violations

| Violation | Evidence | Reproducer |
|---|---|---|
| **A relayed node dies once the root delegates its probes** | Simulated: a 3 s pause of 100 of 2,000 nodes killed it in 4 of 4 runs, and a freeze of 150 of 400 in 16 of 16; a pause or freeze of 20 of 400 in none. Real: 158 nodes died for 150 frozen ones. From reading: its sector's delegate cannot reach it, and the root forgets its relay. 5baf8a30 restored the search only for nodes that the root probes itself | `network/mass_failure_kills_relayed_node.py` |
| **Repeated pauses of over 128 nodes kill some** | Pauses of 2.8 s at random phases. With 0.3 s between them 28 of 200 real nodes died, and none of 128. With 1 s, 4 of 320 resident nodes died in one of three runs. Simulated: none with 2 s, or if half of the nodes never pause | `deaths/repeated_pauses_kill_nodes.py` |
| **A pause of a resident root and of daemons resends frames** | `resent_messages` was 40 at 1,700 nodes, and 69 and 88 at 64 nodes without any message of a rank. Either pause alone gives 0. No rank got a duplicate. Not traced | `failover/paused_root_and_nodes_resend_frames.py` |

After the fix dbdc2303, a node whose relay is known survives: 150 nodes died for 150 frozen ones. One that loses its paths during the mass failure still dies, and the
script now shows that case. The repeated pauses still failed in both runs, with 3 of 200 nodes lost in the second. Five of the 13 scenarios were repeated on that commit, and passed.
The resent frames, and the repeated pauses in a cold tree, were [fixed later](deaths-in-an-overload.md#leases-after-repeated-pauses).

## Results

The runs had 11 CPUs, beside other work at load averages of 300 to 1,000, and 1,700 nodes, because a node and its rank take 8 process ids. Each scenario ran once to three times,
at 62fb5a16 or shortly before. One loss of three quarters also passed at 2,000 nodes. No get, fence, message or dead set was wrong, and no healthy node died.

| Worst of all runs | Seconds | Scenario |
|---|---|---|
| Launch and wireup | 6.9 | Bad hosts, 2,000 nodes |
| End of a failed launch's processes | 0.7 | Killed launcher |
| Gets after the fence | 7.4 | Every fourth node crashes; without a fault they took up to 6.2 s |
| Death known to every survivor | 8.6 | Rolling pauses |
| Failure of a fence | 8.3 | Two roots lost with a busy queue |
| End of a dead node's ranks | 8.6 | Three quarters freeze, and the backup pauses |

Observed on saturated CPUs:

- In 2 of 6 runs of the last scenario (one of them at 200 nodes on 3 CPUs), up to 9 ranks of dead nodes still existed 8.6 to 8.8 s after the freeze, which is over 4 s after the verdict.
  The one late rank whose state was sampled, in a passing run, was stopped, as the fault model allows in an overload. The two failures were not traced.
- At 2,000 nodes, gets beside a queue stalled a resident root for up to 1.8 s. It was replaced five times in 12 s without a fault, and leases came close to expiry.
  That run was abandoned. The scenario now starts the queue after the gets.
- Lowered autogroup weights: 128 privileged nodes with spinning ranks shared two CPUs with 128 other busy sessions. Nodes died in both runs, and in none of one with default weights.
  With 32 or 64 such sessions, or with ranks that call `setsid`, none died.
- With about three quarters of 320 resident nodes paused at any time, the first rank learned of a frozen node after 9.7 s, and paused ones when they resumed, after up to 13 s.

## The checker

18 violations were planted, one at a time, in the records of a real run of 1,700 nodes. The checker reported 16. The other two, and two gaps in the scenarios:

| Gap | Now |
|---|---|
| A fence that succeeds, but fails on a rank that dies later, was no disagreement. | The full-size scenarios check it. |
| A send's failure that is reported 60 s late passes. | Unchanged: no document gives it a deadline. |
| The full-size table had 4 MB, so it was pushed to all nodes and the backup never served a get. | It has 10 MiB, and a scenario fails if a host has received that much. |
| The load read only live owners, and no get had a deadline. | `--wireup-read-count` |

The checker's targets of 1 s and 7 s are those of small trees, so the full-size scenarios apply only the promised 10 s.
A wrong guess: a partition that ended after a fixed 6.5 s was not fatal, because a search may take 7.6 s. It now ends at the verdict.

## On 32 idle cores

| Commit | Seed | Result of `check_full_size.py` at 2,000 nodes |
|---|---|---|
| b06b9cbd | 129686043 | 11 of 13 scenarios passed. One resent 75 frames after a pause, fixed in 86f69589. One [lost its single survivor](mass-failure.md#a-failure-that-takes-every-delegate) |
| f1441038 | 376771296 | All 13 passed, and every promise was kept. The worst death took 7.85 s, fence failure 7.58 s, and gets 4.48 s |

## Not checked

- More than one rank per node at this size, real machines, real ssh, Slurm, and any rate limit between the hosts.
- A resident job's default fence with a backup: with one rank per node it collects, so those scenarios pass `--fence-data stream`.
- That every survivor of a partial loss reads every key, and a backup that is lost together with all holders, or before the fence.
- The queue's order at this size, attached jobs' output across a failover, joins, resumes, child jobs and MPI.
- Lowered autogroup weights above 128 nodes: the scenarios run in a user namespace, where daemons have no privilege.
- Overload by starvation at 2,000 nodes, other than what the contended CPUs caused.
