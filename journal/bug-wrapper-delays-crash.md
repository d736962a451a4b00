# A wrapper hid a libbanyan program's crash

**Found by** the review of the promises (W10). The peers waited until the script exited, and a fence that the program had entered could succeed.

**Cause.** The rank is the wrapper, which also holds the session's socket, so the daemon saw nothing until it exited.

**Fix.** The kernel names the process that writes `Initialize` (`SO_PASSCRED`), also in another PID namespace or with an older library. No second process of the rank can
connect, so that process's end without `banyan_finalize` makes the death certain. The daemon polls it every 2 s and reports the death at the second poll, also during a
core dump; until then it confirms no fence of that rank. The report does not end the job, so the script can save its logs. Its exit replaces the provisional status 1.

**Test.** The reproducer `wrapper_delays_crash`, with each failure policy and with a program that finalizes.

**Cost.** Three system calls per rank at the start, and a process check per wrapped rank and fence. Survivors that abort, or cannot be told of the death, now end
the job while the script or the core dump is still in progress. The status is then 1. An MPI program that the script starts after the death fails in `MPI_Init`.
The core dump has no test.
