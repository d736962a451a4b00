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
