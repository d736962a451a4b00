# Checks of release 0.4.0

All on three CPUs of one machine that had a load average of 200 to 800.

## Installation

In private mount and network namespaces, with overlays over `/usr`, `/etc` and `/var`, and with every clone and build tree removed or hidden:

| Installed by | Prefix | Run by |
|---|---|---|
| a fresh clone, `make demo`, `make dependencies install` | `/usr/local` | root |
| `make deb`, `dpkg -i`; `dpkg --purge` left no file | `/usr` | an unprivileged user |
| that user's clone below a path with spaces | one with spaces, moved after the installation | that user |

Each ran `bench/wireup.py` with collected and streamed tables, Open MPI with both PMIx clients, MPICH, `MPI_Comm_spawn`, ULFM, a resident tree with detached
members and steps, `--broadcast`, and every example. All passed. The packages of the build were present already, so their installation was not tested.

The package depends on libc6, libgcc-s1, libstdc++6, libhwloc15 and libpmix2. It had no manual page for `mpiexec.banyan` and `srun.banyan`; they are now links.
The page hyphenates options in its tables. Without hyphenation five tables overflowed 80 columns, so that stays.

## Users of earlier releases

- No option of 0.3.0 and no symbol of `libbanyan.so` is gone, and `banyan.h` is unchanged.
- The `banyan-bench` and `libbanyan.so` of 0ba720e, 15abd60 and 6355b8a3 run under the new daemon, also with a streamed table.
- Their tree files are read. A live tree is refused with its release's name, and `stop` removes a dead one's file. `log` and `wait` read the event logs of the last two.
- Reports and traces have all fields of those three, except the `fence_N_replicated` of the changelog. The key file's format is unchanged. No release had a queue store; a test resumes the fixture of format 1.

**The system tests of 6355b8a3,** with its library and programs, ran against the new executables: all but those of Slurm, packaging, benchmarks, failure detection, other versions and five files of the launch.
1,142 passed and 75 failed. This found more than the comparison of the documents did.

| Failures | Cause |
|---|---|
| 23 | They look for `banyan-pmix` or its requests, which banyan's client replaces |
| 16 | They expect spawn, connect, publish or `PMI_hwloc_xmlfile` to be unsupported |
| 17 | An upgrade step: waiting for descendants (10), `FILE.queue` (4), `SIGTERM` in a Slurm job (2), quotes in a `--configfile` (1) |
| 9 | Changed messages, an ssh attempt fewer, or a result that `wait` now finds |
| 7 | Programs that were not built |
| 1 | The namespace's suffix `@N`, which the changelog lacked |
| 1 | [A bug](bugs/suspension-within-fork.md), now fixed |
| 1 | One abort of 100 printed the notice of a slow end, which needs a stall of 2 s. 2,000 further runs did not. Unexplained; the load may suffice |

Comparing the ranks' environments and the documents added these upgrade steps: `PMIX_VERSION`, `GFORTRAN_UNBUFFERED_PRECONNECTED`, the removed variables of a Slurm step, ssh's `-v`, and the streaming default with its port.

## Input files

Each format was rewritten with other line ends, blanks and paths, and the JSON ones with other spellings: host files, `--configfile`, `--app`, `--multi-prog`, the files of PBS, Grid Engine and LSF,
MCA parameters, Hydra's defaults, the tree file, the key file and the event log.

- `banyan log FILE` printed nothing and returned 0 for a reformatted log, or for a tree file. That is now a usage error. It still skips a single damaged line, as a torn append is.
- Blanks after a key are part of it, and the handshake fails. Ignoring them would change stored keys.

## Documents

- Every option of `--help` is in the manual, and the reverse. One of 734 links was broken.
- Two statements were outdated, and measured so: that `status` sees PMIx fences only per node, and that an idle node has a PMIx port.
- Thirteen lost outputs and wrong answers of banyan's own stood in later sections of the known issues. Four of them have no test: a job that runs again after an unwritable queue store,
  a delayed failure across a failover, the ranks of a node that was suspended alone, and a command behind a rejecting firewall.
- 46 of the 49 expected failures failed. `lossy_network_times_out_large_launch` failed in 1 of 4 runs, `heartbeats_fill_the_cpus` in 0 of 1 and
  `uncounted_ranks_starve_heartbeat` in 0 of 4. They depend on chance or on the machine's speed, so their entries stay.
- The changelog's section went from 2,370 to 1,870 words. The five pages of the command line, ensembles, placement, launch and operations lost only 5%: almost every other sentence is a limit or a format.
