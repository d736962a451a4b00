# Silent nodes delayed gets in CI

CI refused the work after 15abd60 over `test_silent_nodes_delay_no_other_get_by_over_1_s[paused_5_percent]`: 3.05 s against 1.81 s without the fault.

The cause is that work's `DemandEstimator`, which has not landed. It assumed that a short scan covers the table, so nodes pulled the table
for the test's 16 strided gets. The gets then waited behind that transfer, whose duration varies by more than the test's 1 s under load.
On a shared machine, with that work's version of the test:

| Code | Values that a host receives | Reads on 4 CPUs | On 2 CPUs, without and with the fault |
|---|---|---|---|
| Refused work | 89, 102 | 3.9, 5.6 s | 6.8-13.5 and 6.0-8.2 s; 1 of 4 runs failed |
| The same, never buying the table after few readers' misses | 31, 32 | 0.7, 0.8 s | not run |
| 15abd60 | 31 | 0.9 s | 1.5-2.0 and 1.6-2.1 s; none of 4 failed |

Today's code, with today's smaller values, took 1.2-2.7 and 1.3-1.9 s on 2 CPUs; none of 8 runs failed, and the largest delay was 0.6 s.

The unbounded bypass timeouts of 15abd60 ([fixed](get-not-rerouted-after-earlier-pause.md)) were the first suspect. They reached several
seconds during those transfers, but limiting the estimates in the refused work left both its timeouts and its read times as they were.

## A later failure was CPU contention

With two of these tests and three other workers on 4 CPUs, `frozen_machine` failed in 1 of 8 runs of both faults, with `--on-failure abort`:
3.05 s against 0.83 s. One at a time on those CPUs, 10 of 10 passed.

The reads take at least 2 s of CPU time, so their duration follows the job's share of the CPUs, and the test compares two jobs that run at different times.
Measured on 4 CPUs; the last two rows repeat only that case, with a temporary log of suspicions:

| Concurrent jobs | Pairs | Without the fault | With it | Difference |
|---|---|---|---|---|
| 1 (both faults, all modes) | 18 | 0.19-0.82 s | 0.18-0.88 s | -0.14 to 0.09 s |
| 2 | 8 | 1.19-2.04 s | 1.29-2.54 s | -0.19 to 0.55 s |
| 5 | 15 | 0.86-5.51 s | 0.80-5.19 s | -1.90 to 3.86 s |

The timeout with which a frozen node was suspected never exceeded 0.42 s, and with five jobs the CPUs were never idle. Contention amplifies itself: healthy peers
become suspects, and the daemons' CPU time rises from 2 s to as much as 6 s, also without a fault. The test is unchanged.

On the independent checker's advice the test now runs alone, with its limits, load and seeds unchanged. **Cost:** up to 40 s of CI.
