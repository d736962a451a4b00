# The duration of CI

## Problem

`.ci/run` took 1,851 s on 32 cores; the aim is 900 s. It ran the linters, three builds with their tests
and the fuzzers one after another. Most tests wait for timers, and one simulation of 16,000 nodes kept
a single core busy for 133 s.

## CPU time

All figures are from a machine that other work kept saturated, so only CPU times are comparable.

| Change | Sample | Before | After | Kept |
|---|---|---|---|---|
| clang-tidy 22, which skips system headers, for 19 | 6 files | 151 s | 51 s | yes |
| | all files | 4,239 s | 1,235 s | |
| fmt compiled once, not header-only | 6 files, release | 90 s | 71 s | yes |
| | 6 files, ASan | 142 s | 114 s | |
| Precompiled standard, fmt and FlatBuffers headers | 6 files, ASan | 142 s | 124 s | no: hides missing includes |
| `-Og` for `-O1` | 6 files, ASan | 142 s | 109 s | no: the tests would run unoptimized templates (not measured) |

Ten checks that are new in clang-tidy 22 are disabled; none that ran before is. The four builds now take
1,722 (release), 2,595 (ASan), 1,133 (TSan) and 1,418 s (fuzzers).

## Overlap

The linters run at idle priority during the builds, and the simulations during the other tests. The
three presets run each stage concurrently. Fault tests never overlap with builds or with the tests that
saturate the CPU. xdist gives a worker consecutive tests, and the five longest under TSan (201 s together)
were in one file; they are now spread.

One whole run, at load averages of 60 to 300 and with builds at idle priority, took 1,776 s and
16,790 s of CPU time. Its stages took 286 s (system tests), 286 s (promises) and 81 s (exclusive tests).
It also waited 169 s for starved simulations before the fault tests; that wait has moved to after them.
One TSan scenario detected a crash during a transfer after 1.21 s (target 1 s). Run by themselves, such
scenarios took 0.64 to 0.73 s, and 0.49 to 0.64 s in the release build.

## Two cores

The release `make test` took 40 minutes on two cores that other work also used, and 2 of 887 tests failed.

- A fault missed the wireup fence, which ran while the harness was still looking up processes. The
  ranks now wait for the harness, and the fault follows a byte count instead of a delay.
- Seven simultaneous crashes were detected after 1.43 s, while the other worker ran MPI tests. This did
  not recur in 55 runs alone (0.77 s at worst) or 5 beside the same tests, so the other work is the likely
  cause. The file has moved to the fault stage all the same.

## One scheduler, with CPUs for each test

CI had grown to 31 minutes, and failed now and then. Its stages ran up to 22 unpinned tests at once, so a deadline depended on the neighbours.
`tools/run_tests.py` now reserves CPUs by each test's recorded load, and starts the longest first.

| Step, first whole run on 32 cores | Seconds |
|---|---|
| Builds, linters and fuzzers, with ccache mostly warm and clang-tidy's cache cold | 245 |
| 6,138 pytest cases of three presets, and the unit tests and simulations | 1,506 |

**The aim of 15 minutes is missed.** The tests reserve about 45,000 core-seconds and use about 40% of that: 23 minutes is their sum, not a bad order. The sanitizer presets
have over half of it. What remains is to shorten the tests' waits, or to run a fault test under one sanitizer instead of both. Packing them tighter trades away the isolation.

| Tried | Result |
|---|---|
| The release tests on 2 CPUs each, beside saturating builds | 707 s; one test timed out, which needs 200 s of CPU time |
| 2 CPUs up to a load of 1.2 | 1,391 s by calculation, against 1,481 s with 1.0, which was kept for the deadlines |
| A precompiled header; larger GC heap; huge pages for GCC | 27.1, 23.6 and 25.6 s for two files, against 25.9 s; none kept |
| `-O1`, `-Og`, `-O0`, syntax only | 31, 29, 31 and 22 s for three files, against 36 s at `-O2`; none kept |
| Building during the tests, at idle priority | Not built: gigabytes of dirty pages would delay the event log's `fsync` |

The first run had these failures, apart from two wrong new tests:

| Test, all under TSan | Cause | Change |
|---|---|---|
| `test_interrupted_start_leaves_nothing` | The harness, not a stray: the test ended after seconds, though its message said 30. One scan of `/proc` missed the processes, so the wait ended, and the next found them. A loop of the same form did that in about 1 of 50 starts. | The wait ends only after two empty scans. It needed those before, too. |
| `test_repeated_pauses[radix2_transfer-5_percent]` | A node died after pauses 0.5 s apart. The test had 2 CPUs, by a guessed load, and kept 1.4 busy. Starvation is the likely cause; the run was not traced. | Its measured load gives it 4 CPUs, on which it passed 3 of 3 runs. |
| `test_successive_freezes_delay_no_death_and_keep_the_root_small` | 10.2 s, likewise on 2 CPUs at a load of 1.55, with other work starting beside it | The same; 1 of 1 |
| `test_full_queue_refuses_a_job_until_it_has_room` | The submission of 16,382 jobs exceeded the harness's default wait of 30 s, on 4 CPUs too. The release build takes 1.6 s, and 6355b8a3 1.7 s. | That one wait is 120 s with a sanitizer. It is no promised deadline. |

In the second run, two cases of `test_daemon_growth_with_all_windows_full` passed their 120 s under TSan. They need up to 440 s of CPU time, and the scheduler gave
at most 4 CPUs; the first run had taken 89 and 103 s. A test now always gets twice its load, up to 8 CPUs, and the limit is unchanged. Two new tests that
only count bytes and events of a large volume came near the harness's timeouts under TSan, and now run in the release build alone.

## A machine that was 2.5 times as slow

5f8a7ff3 passed in 1,659 s, and eight minutes later failed 46 of 1,840 tasks in 2,895 s on the same virtual machine. The 23 tasks whose figures survived had used about 2.4 times their usual CPU time,
and `/proc/stat` showed 31,500 s of steal time since the boot. That CPU time excludes the steal time, so the two factors multiply. A test with a load of 1.0 on 2 CPUs needed 2.4 or more, and its daemons starved. Contention on the host is the likely cause; nothing recorded when the time was stolen.

| Option | Verdict |
|---|---|
| Rerun a test whose CPUs were stolen | No: a retry also hides the product's races |
| Longer deadlines, or none under sanitizers | No: they are the promises |
| Multiply each recorded load by the measured slowdown | Kept. It also lowers our own demand on the host. At 2.5 the reservations grow 1.8 times |
| Simulations at idle priority beside the tests | Removed. The host does not know that priority, and sees 32 busy CPUs. They now run first, which also measures the steal time before any deadline counts |
| Every test under both sanitizers | Replaced: with the larger reservations it would not have fitted 90 minutes. By the cost tables, 53,400 reserved core-seconds fall to 37,100, or 66,600 at a slowdown of 2.5 |

The price of the last row is coverage: a memory error that only one of TSan's tests provokes, or a race in one of ASan's, now needs `make test` with that preset alone.
Every test still runs in the release build with its limits, and under one sanitizer unless it is `release_only`.

The first whole run after that took 1,470 s for its tests and reserved 44,800 core-seconds, so the 15 minutes are still missed. It has new tests, I had raised 386 recorded loads to those of
the last green run, and the measured slowdown was above 1.2 for a fifth of the tasks. Its 14 failures had one cause: `HWLOC_COMPONENTS` ([slow-machine.md](slow-machine.md)).

## Where the reserved time goes

Computed from `tests/costs` and the collected tests at 01a0e113, at a slowdown of 1. The 5,025 cases reserve 41,400 core-seconds, or 1,290 s of 32 cores, and use 30% of that.
Starting pytest 1,840 times adds about 65 s, and the unit tests and simulations most of the rest of the measured 1,470 s. So a better order could gain a few percent at most.

| Tests | Cases | Reserved core-seconds | Used |
|---|---|---|---|
| `tests/promises` | 569 | 16,300 | 5,100 |
| `tests/reproducers` | 530 | 7,200 | 1,900 |
| `tests/system/mpi` | 1,306 | 6,000 | 1,800 |
| `tests/system/library` | 383 | 3,800 | 1,500 |
| `tests/system/resident` | 374 | 2,500 | 800 |
| `tests/system/jobs` | 584 | 2,100 | 500 |
| `tests/system/launch` | 283 | 1,500 | 400 |
| The others | 996 | 1,900 | 600 |

The release build has 24,000, ASan 12,700 and TSan 4,700. Tests of 4 s or more have 78%. There is no large item: `test_scenarios.py` has 14% in 174 cases, and no
other test function than `test_reproducer` has over 2.3%. **The 15 minutes stay missed.** They need about 20,000 core-seconds, so either half the CPUs for
tests with deadlines, or almost no system test under a sanitizer. These were examined for waits that test nothing:

| Candidate | Measured | Verdict |
|---|---|---|
| Cached bytecode, which `PYTHONDONTWRITEBYTECODE` prevents | 0.43 s per pytest process, 0.38 s with it | Not kept: 7 s of a run |
| Creating 20 network namespaces | 0.7 s, and 5 ms to close them | Left: about 7% of a promise test |
| Slurm's teardown of 3 s, in 66 cases | I guessed slurmctld's exit, and killed it: no gain. The time passes until Slurm has completed the job | Reverted. That wait shows that no step is left |
| The longest waits, such as a rank that is a minute late | 530 core-seconds for that one | They are the tests' limits |

A sample of 241 tests from every directory passed on 2 CPUs in 497 s, beside builds at idle priority.

Beside such builds, at load averages of 400 to 750, 5 of about 7,000 launches of eight `sh` ranks took 4 to 15 s instead of 0.07 s, also with the binary from before the
splits of [source-layout.md](source-layout.md), and `test_text_and_status_of_a_failure_arrive_every_time` failed once for that reason. The one stall that was caught had five ranks waiting for the lock of a page-cache folio in
`filemap_fault`, and every daemon idle. A starved holder of that lock is the likely cause. It is one more reason not to build during the tests.
