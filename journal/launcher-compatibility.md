# Taking over other launchers' command lines

## Problem

Batch scripts are written for mpirun, mpiexec and srun. They must run unchanged, and an option that is
not used must cost nothing. The alternatives below were rejected by reasoning; none was built.

## Decisions

**Spellings.** One pass maps other launchers' spellings to banyan's before CLI11 sees them. `-N`, `-c`,
`-e` and `--time` have two meanings and are refused. `-x` keeps mpirun's, because published workflows use
it: a host range as its value is refused, and an unset variable gives a message.

**Binding.** hwloc loads plugins, which the static executable cannot. `banyan-hwloc` only prints the
topology; the assignment is a pure function, tested on a synthetic machine with sockets and hardware
threads. Daemons keep their CPUs disjoint by binding one abstract Unix socket per CPU. Lock files would
need a directory that all users share, and cleanup. Dividing the CPUs by node index would not separate
two jobs. The limit is that reservations are per network namespace.

**Slurm.** A step per daemon would keep the spawn tree, but costs slurmctld 2,000 requests. One step starts
all hosts instead, and they call back the root directly. Slurm kills what a finished task leaves behind,
so the task is a subreaper that outlives its daemons. The flat callback was run with 72 daemons at most.
slurmd as root in a user namespace fails on `setgroups`; as an ordinary `SlurmdUser` it runs.

**stdin** goes from the root straight to rank 0's daemon, with a window of 512 KiB. As announcements it
would start a checkpoint ballot of all nodes per 64 KiB.

**One error for many nodes.** `EndJob` cancels the checks that other nodes have in progress, which would
leave the host range incomplete. So before any rank runs, the root waits until all nodes have reported
the error, or 200 ms after the last one.

## Checks as a user

Host, PBS, Grid Engine, `--multi-prog` and config files gave the same placement in 49 of 54 variations of
encoding and layout; the other five were empty files, which are refused. Trying command lines found that
`max_slots` was parsed but not enforced, and that `--mca` and `--map-by :OVERSUBSCRIBE` were refused.

The Debian package was installed in a minimal Debian 12 with systemd as process 1 of private namespaces.
The unit passed `systemd-analyze verify`, ran all three wireup patterns as an ordinary user, came back
after SIGKILL, and kept a job through a restart. Purging left Python's byte code and the running agent
behind, which unpacking could not show; `prerm` now handles both.

## Cost

`banyan run true`, 100 alternating runs on a busy 32-core machine. Only the differences are meaningful.

| Case | Minimum | Median |
|---|---|---|
| a static build from before these options | 19.3 ms | 26.5 ms |
| with them, unused | 19.9 ms | 26.1 ms |
| stdin is a pipe | 21.0 ms | 27.3 ms |
| `--bind-to core` | 73.1 ms | 83.8 ms |
