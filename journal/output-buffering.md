# Output at a rank's end

## Lines in a runtime's buffer

Two ranks printed without a flush and were ended by `MPI_Abort`, `abort` or `SIGKILL`. Lines that arrived, on stdout / in
per-rank files:

| Program | Printed | Hydra 4 | Open MPI 4's mpirun | 0ba720e | Now |
|---|---|---|---|---|---|
| C, MPICH | 20 | 20 / 20 | | 20 / 20 | 20 / 20 |
| C, Open MPI | 20 | | 20 / 20 | 0 / 0 | 20 / 20 |
| Fortran, MPICH | 20 | 20 / 20 | | 20 / 0 | 20 / 20 |
| Fortran, Open MPI | 20 | | 20 / 20 | 20 / 0 | 20 / 20 |
| Fortran, no MPI | 10 | 10 / 10 | 10 / 10 | 10 / 0 | 10 / 10 |
| C, no MPI | 10 | 0 / 0 | 10 / 10 | 0 / 0 | 0 / 0; all with `--unbuffered` |

MPICH makes stdout unbuffered in `MPI_Init`. mpirun gives each rank a pseudo-terminal. gfortran buffers only regular files,
which no other launcher hands to a rank.

### A pseudo-terminal as the default

It is built, as `--unbuffered` (3ecc6f1), and was timed against pipes in alternating runs on a shared 32-core VM with a load
average of 25 to 39. Seconds, median (range):

| Job | Runs | Pipe | Terminal |
|---|---|---|---|
| 1 x 64, `true` | 7 | 0.022 (0.016-0.022) | 0.026 (0.021-0.027) |
| 8 x 64, wireup `sparse` | 7 | 0.090 (0.087-0.097) | 0.103 (0.096-0.108) |
| 16 x 64, `true` | 5 | 0.099 (0.097-0.102) | 0.117 (0.116-0.124) |
| One rank writes 200 MiB | 3 | 0.25 (0.20-0.31) | 3.6 (3.6-3.8) |
| One rank calls `printf` for a million lines | 3 | 0.41 (0.39-0.41) | 3.3 (3.2-3.9) |

A terminal costs 0.18 ms of CPU time per rank, and returns at most 4 KiB per read. Raw mode keeps binary data intact. But
`kernel.pty.max` is 4,096 for the whole machine, so 64 x 64 local ranks would leave none for a login. What decided it is that
programs notice: `gzip` and `tar` refuse to write, and `ls` prints columns. `exec > >(gzip)` in a wrapper would have lost all
output with status 0, which is the fault that this work was to remove.

### Chosen: the runtimes' own switches

Open MPI has a parameter that makes `MPI_Init` do what MPICH does, and gfortran and Python have a variable each. They pass
through wrapper scripts, work with files that the ranks write directly, and cost nothing at the launch. What remains buffered
is a C program before `MPI_Init` or without MPI, as under Hydra.

| Not built | Why |
|---|---|
| `LD_PRELOAD` of a library that calls `setvbuf`, as `stdbuf` does | It misses static programs, and AddressSanitizer refuses to start behind another preloaded library. |
| A terminal only for executables that link Open MPI | A wrapper script hides the executable. |

## Filters

A descendant had 1 s after the node's last rank if it held a rank's pipe, and no time at all with per-rank files. Waiting 60 s
for every descendant would delay each job that leaves a monitor in the background. So after 1 s the daemon reads the
descriptors of each orphan's process tree. One that reads a pipe which it does not write itself is a filter. The others are
killed first, because an idle `sleep` that has inherited the write end would keep the filter from seeing the end of its input.

That missed a filter that closes stdin before it writes. It may do so before the rank's exit is reported, so an earlier scan is no remedy.
A closed stdin beside an open output now counts too. A monitor that was started with `<&-` looks the same; it delays and fails its job,
which is better than lost output. A filter that replaces stdin by `/dev/null` looks like any background process, and gets 1 s and the warning.

## An orphan's job

On a node with several jobs, an orphan was attributed by `BANYAN_JOB_ID` in `/proc/PID/environ`, which `env -i` and a change of
the process title destroy. A cgroup needs delegation, and a subreaper per job costs a process and a relay of every exit. A
resource limit survives `fork`, `exec` and `setsid`, and Linux does not enforce `RLIMIT_LOCKS`, so its soft value is the tag. The
first job on a node keeps the inherited value.
