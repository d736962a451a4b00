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

## A second check as a user

Five MPI libraries, a private Slurm, OpenSSH and the installed package, with new programs and command lines.
Host, Grid Engine, `--multi-prog` and config files gave the same placement in 52 of 56 variations; the other
four were empty. Most faults appeared only where two features meet.

| Observation | Change |
|---|---|
| `scancel --signal=USR1` killed every daemon, and `scancel` gave the ranks no grace period: Slurm signals all processes of a job | Inside a Slurm job the daemons ignore `SIGUSR1` and `SIGUSR2`, and exit 7 s after `SIGTERM`. Ignoring that too would keep a resident tree until Slurm's `SIGKILL`, which leaves files |
| With one stopped `slurmd` no daemon started, in spite of a spare: srun forwards stdin only once all hosts have connected, and cancels the step after 20 s | See below |
| After one death in a full resident tree, the next ensemble was refused as a whole | Members that do not fit are queued |
| `--members` with `--output log.%t` gave all members the same files | Refused |
| `mpirun -np 4 wrf.exe` and srun find the program in the working directory; Hydra does not | Searched after `PATH` |
| `-x` and `--env` lost against banyan's defaults for MPI variables | The defaults are applied last |
| A job launched by a rank inherited a backing directory that does not exist, and Open MPI lost its shared memory | Dropped from the environment |
| `--export=A='1,2'` was split at the comma; srun 22.05 keeps the comma and the quotes | The same |

**A hung Slurm host.** The key cannot avoid stdin, and would not help: srun ends a step that failed to launch
everywhere, also with `--no-kill`. A step per host would cost 2,000 requests and srun processes. stderr is not held
back, so tasks announce themselves there, and a stalled step is split in two. On three nodes an MPICH job with
one spare took 1.5 s with a stopped `slurmd` and 1.6 s with a killed one, against 0.26 s without a fault. Before,
it failed after 20 s. The replaced srun is not killed, because its last host may just have connected. Its tasks
outlived it when the job ended first, so they wait for stdin for only 60 s.

**A Slurm node that is down.** With `--no-kill`, Slurm removes it from the job, but not from `SLURM_JOB_NODELIST`, and
srun fails with "Requested node configuration is not available", without naming it. Bisecting on that error would also
bisect an expired allocation down to single hosts. Asking before every launch would cost each a request. So
`scontrol show job` runs only after a refusal, and the step is repeated with the nodes that it lists.

**A step with fewer hosts than the job.** There `SLURM_TASKS_PER_NODE` describes `SLURM_STEP_NODELIST`, which is
now used. `--preserve-env` keeps the job's counts, so the step's list applies only if both count variables agree.

`--map-by ppr:N:socket` needs the nodes' topology before the placement. The launch host's may differ, so it is
still refused, now with the options to write instead.

## The same error on many hosts

The root failed at the first refusal, and so named one host of 2,000. It now begins no further spawn and waits up to
0.5 s for those in flight. Attempting the rest would give one range, but also 2,000 failed logins. Causes are
compared without the host's name, which ssh includes. With a script that refuses at once, 2,000 hosts fail in 19 ms
(16 ms before), with 64 named and 1,936 counted as not attempted.

Grouping the causes exposed a bug: 15 to 63 of 1,000 such scripts died of `SIGPIPE`, in five runs. asio reuses the
state of a closed descriptor even if an event for it is queued, so the wait on a new pidfd could complete early. The
starter then closed the process's stderr and blocked in `waitid`. It now polls the pidfd first: 0 in five runs.
