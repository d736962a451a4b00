# Spawning ranks and cleaning up after them

## Problem

A daemon executes up to 1,024 ranks on the launch's critical path without stalling its event loop,
and no descendant may survive the job, whichever of banyan's processes is killed or stopped. Up to
2,000 daemons share a machine in tests, so nothing may scan all of `/proc`.

## Spawning

| Option | Outcome |
|---|---|
| `fork` and `execve` | Not tried: it copies the page tables of a daemon that has several threads. |
| `posix_spawn` | The floor below. In glibc 2.36 it cannot set a parent-death signal or a limit, or return a pidfd. |
| `clone(CLONE_VM \| CLONE_VFORK \| CLONE_PIDFD)` on one long-lived thread | Chosen. |

Each simulated daemon started its ranks (a libc-only program that blocks on a pipe until all have
started) and reaped them. "Host" is the whole `ProcessRankHost`: two pipes and a pidfd per rank, the
spawn thread and the event loop. The machine was a 32-vCPU VM that was compiling at the same time
(load average 66 at the start), so only large differences mean anything.

Wall time in ms on one core, median (range) of 5 alternating runs:

| Daemons x ranks | `posix_spawn` | `spawn_process` | Host | Host, descriptor table not preallocated |
|---|---|---|---|---|
| 1 x 64 | 83 (59-91) | 79 (61-90) | 81 (72-102) | 82 (73-104) |
| 1 x 512 | 754 (633-1,093) | 726 (715-1,074) | 989 (842-1,419) | 1,245 (1,026-1,560) |

- For 64 ranks, the ranks' own calls included, the host makes 9,331 system calls and the
  `posix_spawn` loop 9,719: glibc reads each signal disposition before it resets it.
- Wrong guess: that copying the descriptor table at each `clone` would dominate at 512 ranks, and
  need `CLONE_FILES` with reserved low descriptors. `perf` puts `dup_fd` at 1.0% of the CPU time,
  `pipe2` at 1.2%, the 64 `rt_sigaction` calls at 0.7% and banyan's own code at 1.1%. The ranks'
  dynamic loader takes 26% in user mode, `execve` 17% and `clone` 9%.
- The kernel waits for an RCU grace period whenever the descriptor table of a process with several
  threads doubles, so the table is grown once before the first thread starts. The gain at 512 ranks
  is within the noise above, and there is none at 64.
- 256 x 64 on all cores gave no usable comparison on the loaded machine: 2.7, 13.4 and 17.6 s for
  `posix_spawn`; 12.1, 16.5 and 19.8 s for the host.
- 8 x 64 on one core, with over 200 other runnable threads, took a median of 714 ms of CPU time with
  `posix_spawn` and 1,451 ms with the host. With about 20, four alternating pairs took 1,089/1,347,
  829/781, 711/834 and 1,287/1,574 ms. The suspected cause is wakeups: the event loop wakes for each
  spawn, each exit and each SIGCHLD. startup-cost.md has the effect of batches.
- At 512 ranks the descriptor table did matter after all, once the cost of closing the copies is
  counted: see startup-cost.md.

## Cleanup

- Descendants are found through `/proc/PID/task/TID/children` and killed parents first. The caller
  is a subreaper, so whatever escapes one pass becomes its child; it repeats until `wait` fails with
  `ECHILD`. A cgroup or a PID namespace would be atomic, but needs privileges that users lack.
- The watchdog is forked twice. With one fork it is reparented only when the starter exits, which
  can be after the spawning node has become a subreaper; that node would adopt it and kill it later.
- The socket between watchdog and daemon has `O_ASYNC` and `F_SETSIG` set to SIGCONT at both ends.
  When one exits, the kernel continues the other if it is stopped, with no timer or third process.
- Killing leftovers at the last rank's exit would lose the output of `exec > >(tee log)`. If a pipe is
  still open then, its writers get 1 s. Jobs whose pipes close with their ranks pay nothing.
- If SIGKILL hit the daemon and the watchdog together, the ranks died by their parent-death signal
  but their children survived. The daemon now holds one pipe per rank with `O_ASYNC`, `F_SETSIG`
  SIGKILL and the rank's process group as owner. It holds both ends, because a wrapper may close an
  inherited one; the stdout pipe cannot serve, since every read would raise the signal. Creating,
  arming and closing took 14 to 20 us of CPU time per rank on a saturated machine (a socket pair:
  25 to 31 us). A descendant that has left the group still survives.

### Descendants that leave the rank's process group

After SIGKILL of both the daemon and the watchdog, only the kernel can end them. These options were
compared from the manual pages; none was built, and the limit is documented.

| Mechanism | Why not |
|---|---|
| `PR_SET_PDEATHSIG` | `fork` clears it. |
| `F_SETOWN` | Its owner is one process or one process group, and `setsid` creates a new group. |
| A PID namespace with the watchdog as process 1 | It works, but needs `CAP_SYS_ADMIN` and so a user namespace. There the set-user-ID bit of root's programs is silently ignored, and ranks' process ids differ from those that a debugger outside sees. |
| A cgroup | It needs delegation, and a surviving process to empty it. |
| `PTRACE_O_EXITKILL` | A process has one tracer, so no debugger could attach, and every signal and `fork` would stop the rank. |
| A seccomp filter that refuses `setsid` and `setpgid` | It changes what programs do, and needs `no_new_privs`. |
| A third process | Whatever kills both, usually a kill by name or by user, kills it too. |
