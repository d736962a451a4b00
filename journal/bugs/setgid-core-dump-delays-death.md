# A set-ID rank's death waits for its core dump

The known issues listed it without a test, and a developer reproduced it. Without root, a fence had no error 11 s after the crash of a
set-group-ID rank, against 4 s without the bit. Such a program dumps core only after `PR_SET_DUMPABLE` or with `fs.suid_dumpable`.
An execute-only program that made that call was reported after 4 s. The sysctl and kernels before 5.17 were not tried.

**Cause.** The [poll](core-dump-delays-death.md) needs the signal from `/proc/PID/stat`, which the kernel hides from a process that may not trace the rank.

**Open.** No fix was attempted.

**Test.** `setgid_core_dump_delays_death`.
