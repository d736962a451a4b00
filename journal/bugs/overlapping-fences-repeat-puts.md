# Pending fences over different sets repeat all earlier puts (open)

A developer reproduced a tester's lead. Each rank started about 1,000 `banyan_ifence` calls, on four CPUs; one run each:

| Nodes x ranks | Sets | Put before each | Duration |
|---|---|---|---|
| 4 x 4 | one | none | 0.5 s |
| 32 x 1 | one | 100 bytes | 2.9 s |
| 80 x 1 | different | none | 0.8 s |
| 4 x 8 | different | 100 bytes | 4.8 s |
| 32 x 1 | different | 100 bytes | not done at 12 s |

400 fences with 1,000 bytes each at 4 x 8 took 11 s and 64 MiB per daemon, against 1 s and 22 MiB one at a time. The time goes to encrypting
and copying. No run exhausted the memory or returned an error.

**Cause.** Fences over different sets run at once. Each must publish every earlier put, and cannot count on a fence that has not succeeded. The data grows with the square of their number.

**No fix was built.** Letting a fence wait for an earlier one over another set would break the independence of sets, and deadlock ranks that enter them in different orders.

**Test.** The reproducer `overlapping_fences_repeat_puts`, an expected failure.
