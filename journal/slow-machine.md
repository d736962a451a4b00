# Tests on a slow machine

A commit that had passed CI failed 46 of 1,840 tasks when the hypervisor slowed the machine. [ci-time](ci-time.md#a-machine-that-was-25-times-as-slow) has the scheduler's part.
This entry has the causes of the failures, and every test that changed.

## Evidence

The log named seven failures. The promise checker, run again on the temporary files, found violations in 19 scenarios, and four more had no fault log. 18 of these 23 ran under a sanitizer, and
all began in the first 25 minutes. In the first two minutes a release root logged "did not run for 5874 ms", so 2.5 was an average. No test can keep a deadline through that.
The other failures left no usable trace.

`tools/steal_cpu_time.py` takes 60% of each CPU in bursts. A CPU-bound loop took 2.47 times as long under it. It differs from a hypervisor in two ways: the kernel sees the bursts, so it
migrates threads and reports their wait, and a process's CPU time does not grow. A pytest plugin logged each wait that used over 35% of its timeout, which finds near misses in one run.

## Product bugs

| Symptom | Cause | Fix |
|---|---|---|
| `test_slow_reader_does_not_count_against_the_filter_timeout`: status 125, although all output had arrived | xargs closes stdin, stdout and then stderr. The end of stdout wakes the daemon, which saw a background writer, and charged it with all the time that the reader had blocked the filter | Blocked time counts only while such a writer exists. `test_blocked_filter_keeps_its_timeout_while_it_closes_its_streams` fails without that |
| `blocked_stream_hangs_intel_abort`: 14.7 to 17.3 s in 4 of 4 runs, against 12 s | `PMI_Abort` counted 800 sleeps of 10 ms as its 8 s | It reads the clock |

The first guess for the filter was that 15 MB take over 2 s under TSan. The failure in the release build, 0.4 s after the reader had resumed, refuted it.

## Changed tests

No promised deadline, workload or seed has changed. Class b lacked CPUs, and class c was wrong.

| Test | Class | Cause | Change |
|---|---|---|---|
| `test_lost_node_does_not_wait_for_the_wrapper` | c | It killed node 0 between its rank's output and its abort. Without the abort nothing ends the job, which correctly waits for the wrapper; an earlier kill shows that every time | A rank on a third node aborts too. The 15 s remain |
| `Scenario.wait_for_termination`, so `P4.termination` of all scenarios | c | It counted a stopped rank as running. The fault model stops a rank at the lease's end, and defers the kill by the daemon's wait for a CPU | A rank must be stopped or gone by the same deadline. Only its kill may be later, by the measured wait of the daemon's threads other than the main one. That total also includes waits before the lease, so it is an upper bound. Without the tool it was at most 0.1 s, and 0.63 s under TSan |
| `test_repeated_pauses`, `test_repeated_pauses_outlast_no_lease`, `test_pauses_of_3_s_cause_no_death` | c | The fault model requires an answer between two pauses, and they slept 0.1 to 0.5 s | The same gap, but not before each thread of the daemon has run and blocked |
| `stall_threads` in `test_mpi_protocols.py` | c | psutil sorts thread ids as strings. With process 9941 it waited for the main thread before the others, for ever | The main thread is reaped last |
| `test_interior_daemon_fails_before_the_commit[frozen]` | c | The warning comes 4 s after the last daemon's start, and names a daemon that has been silent for 3 s. So the freeze had 1 s | One more daemon starts after the freeze |
| `test_member_is_retried_after_the_loss_of_a_node`, and one read each in `test_status.py` and `test_tree_operations.py` | c | A process's environment is empty during `execve` | `read_variable` waits for the value |
| `test_log_is_bounded` | c | `run` waits only 4 s for the log's writer, which needed over 9 s under TSan | It waits for the rotation |
| `ranks_starve_heartbeat` | c | It gave the launch 3 to 4 s. Ranks that compute before the daemon has counted them can still starve it | The ranks also wait until all have existed for 1.2 s, and compute for 16 s as before |
| `pmix_fence_omits_commit` | c | Its time limit of 35 s only detects a hang; 41 jobs took 2.5 to 15 s each, and none hung | 200 s |
| `broadcast_directory_leak` | c | 4 to 5 s for a launch | 60 s |
| `overload_ends_resident_tree`, `extreme_overload_ends_resident_tree` | b | They restrict themselves to 2 and 1 CPUs. With 640 nodes on 0.4 CPUs the launcher gave up on the root, and on 0.8 in 1 of 4 launches | That count is multiplied by the slowdown, rounded up from x.3 |
| `interrupt_waits_for_submission` | b | 2.1 s against 2 s, with 48 nodes in a batch on 2 CPUs | 4 CPUs |
| The harness's default timeouts; the explicit ones of `test_flow_control.py`, the 512 spinning ranks, the full queue, the 2,000 launches and a scenario's start | c | They only detect hangs. The 512 ranks took 75 of 110 s | `scale_timeout` multiplies them by the slowdown, and by 3 under a sanitizer. The full queue has 40 s instead of 30 in the release build |
| pytest's timeout, and that of a reproducer | c | `test_1000_jobs_leak_nothing` took 101 of 180 s, and a reproducer 279 of 400 s | 600 s and 1,200 s |
| All tests of `tools/run_tests.py` | b | hwloc's x86 backend runs on each CPU of the machine in turn: 33 `sched_setaffinity` calls in `banyan-pmix`. While other work overloaded 22 CPUs, 11 tests of PMIx and Slurm on other CPUs stalled for up to a minute | Unchanged. `HWLOC_COMPONENTS=-x86` was tried and removed: with that variable hwloc ignores `HWLOC_SYNTHETIC` and `HWLOC_XMLFILE`, which tests need. The product keeps the backend too ([why](mpich-start.md)) |
| `test_calls[topology]` | | `banyan-hwloc` maps the topology at a quarter of the stack's address, which is in TSan's shadow memory. It fails under TSan and passes under ASan | Skipped only under TSan |

The missed deadlines of `test_detection_bound.py` and the failover scenarios, and the false deaths after a blackout, are class b and unchanged: the bound assumes an exchange of 25 ms.

## Runs

All under the tool at 60%, once each, while other work ran on the machine. The failures are those of the tables above, and each of those tests passed after its change. There were two more.
Two cases of `test_survivors_read_every_value` took 10.0 and 11.8 s on 4 CPUs; they passed later on 5, after changes to the fence. And a new case of `test_universe_size` had the CPU count in its id, so the runner could not find it.

| Tests | Build | CPUs |
|---|---|---|
| `tests/system`, except about 35 tasks that a relink disturbed | release | as on a fast machine |
| `tests/reproducers` | release | as on a fast machine |
| `tests/promises`, all that run under a sanitizer | TSan | 8 or 5 |
| `test_detection_bound.py`, `test_repeated_outages.py`, `test_default_fence.py`, the flood and feature scenarios, and a part of the random schedules and failover scenarios | release | as on a fast machine, or at most 5 |
| Most of `tests/system/{jobs,launch}`, and a small part of `resident` | TSan | at most 2 |
| Unit tests outside virtual time, as of that commit | release and TSan | 4 |
| The tests added since that commit | release and TSan | at most 2 |

Not run: ASan, for which the slower TSan stood in; `tests/system/library` and the older tests of `mpi` under a sanitizer; most release cases of `test_scenarios.py` and `test_failover_scenarios.py`.
`extreme_overload_ends_resident_tree` has the least margin. On 3 such CPUs it passed once, and failed once while the machine was out of memory.

## Not done

The long sleeps that were read, such as those that outlast a lease or observe that no node dies, are the tests' subjects. No event can replace them, and none was shortened.
