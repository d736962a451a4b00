# MPI front ends

MPI programs must run with no protocol flag, and a job without MPI must not pay for `PMIx_server_init`.

## Starting PMIx on demand

A daemon listens on one loopback port per job and executes `banyan-pmix` for the first client. The
library cannot be given a socket, so the helper defines `bind` and `accept`. Not built: a proxy to the
library's own port (two more context switches per request, and a second port without our check), and
inspecting the executable (wrapper scripts).

- Wrong guess: `accept` can fail with `ECONNABORTED` until the job is registered. That works with
  OpenPMIx 4.2.2, but 5 closes its listener; `EAGAIN` does the reverse. It now returns a closed socket.
- Fences return no data, and gets read the mapped store. The library caches what it gets, so a
  replaced value would stay stale; only then is its own collection stored and returned.
- Above 256 ranks only local ranks are registered; the threshold was not tuned. Without an entry for
  the last rank, `PMIx_Init` failed.

## Groups

Open MPI 5 creates a session's communicator with `PMIx_Group_construct`. That is one fence of the
members, and the context id is a hash of the fence's name, so no allocator is needed.

Debian's OpenPMIx 4.2.2 cannot serve it to a 5.0.8 client: by their sources, the client expects the
membership before the context id, and sends it with a destruction. So the daemon looks up the ranks'
`libpmix` in `/proc` and puts its directory first in the helper's search path.

- An invalid connection used to start the helper, and then no rank had loaded the library yet. The daemon
  now accepts the first client and passes it on.
- A group on one node crashed the helper or hung: 5.0.8 lacks a `return`, and requests a local
  destruction twice. The first test had members on every node. Completing it at once avoids that path;
  Valgrind then reports no error for either release.
- MPICH 4.0.2 fails an assertion in the same program, also under Hydra.

## Long cyclic placements

Without `PMI_process_mapping` every rank gets every rank's host name. MPICH repeats a short mapping, but
against a mock server Intel MPI put all further ranks on node 0, and its requests up to that get equal
MPICH's. Its own launcher sends the full mapping in segments, which MPICH does not parse. Telling the
libraries apart by their files was rejected, because two nodes could decide differently. The mapping is
now short, and `I_MPI_NODEMAP_ALGORITHM` makes Intel MPI ignore it. With 86 and 85 ranks on two nodes, both
MPICH releases gave those node sizes instead of 171, and Intel MPI kept its fallback. Release 2021.13,
the oldest tested, honours the variable too.

## What the libraries did

| Observation | Consequence |
|---|---|
| MPICH 4 ignores the status of a barrier (source) | a failed fence ends the job and gets no response |
| MPICH 5 on one node hung in `MPI_Init` after a peer exited with 0 | a daemon checks its own ranks without a fence |
| Intel MPI left `/dev/shm/Intel_MPI_*`; it and MPICH 4 put the path in hexadecimal | such puts register the file for removal |
| MPICH 4 ranks failed inside UCX when a peer exited after `MPI_Init` | an abort is reported 250 ms late, or at the rank's exit |
| Open MPI 4.1.4 exits on a reordered graph communicator across nodes, also under its `mpirun` | `OMPI_MCA_topo=basic` |
| That program did not finish in 5 s with MPICH 5, also under Hydra | not investigated |
| MPICH 4 and Intel MPI get SIGPIPE as a rank's second program | tested for PMIx only |

Ending MPI ranks at once after a death broke the documented 5 s. With the normal grace period, a frozen
node took 15.5 s when ranks ignored SIGTERM, so that period is 2 s for MPI ranks.

## Speed

`bench/compare_peers.py` on 32 idle cores at 8926852; whole command, median (worst) seconds.

| Job | Runs | Library or client | banyan | Own launcher |
|---|---|---|---|---|
| 4 x 4 | 5 | MPICH 4 | 0.117 (0.121) | 0.109 (0.119) |
| | | MPICH 5 | 0.538 (0.543) | 0.532 (0.535) |
| | | Open MPI 4 | 0.397 (0.402) | 0.458 (0.473) |
| | | Open MPI 5 | 1.678 (1.680) | 1.733 (1.736) |
| 64 x 16 | 1 | MPICH 4 | over 25 | over 25 |
| | | MPICH 5 | 20.9 | over 25 |
| | | Open MPI 4 | 4.14 | 5.32 |
| | | Open MPI 5 | 7.75 | 7.31 |
| 256 x 16 | 3 | PMI-1 (Hydra 5) | 1.79 (1.94) | 3.27 (3.29) |
| | | PMIx (ORTE) | 2.99 (3.33) | 6.88 (10.0) |

The 6 to 8 ms lost at 4 x 4 are also lost without MPI: `true` took 70 ms against Hydra's 63 ms.

In a profile of the PMI-1 client at 64 x 16, 5.6% of all CPU time was `unix_write_space`: reading a
request wakes the rank before its response exists. Peeking, responding and then consuming (95ac316)
gained nothing on a loaded machine and was removed: three launches took 25.1 to 27.6 s of CPU time with
it and 24.4 to 27.1 s without, in four alternations. It was not measured on an idle machine.

The front ends' cost for the main job is below the noise of a loaded machine: three launches at 8 x 64
took 5.2 to 5.8 s of CPU time with them and 5.5 to 5.8 s without, in five alternations.

## A second attempt at the missed goals

Three alternating rounds on 32 idle cores, at 96a3827 and dabcf13; seconds.

| Job | Variant | Rounds |
|---|---|---|
| 256 x 16, PMI-1, mean of 2 runs | the index grows by rehashing | 2.04, 1.93, 1.82 |
| | the index is sized once (kept) | 1.87, 1.82, 1.76 |
| | Hydra 5 | 3.33, 3.33, 3.21 |
| 64 x 16, Open MPI 5, 1 run | default | 11.69, 11.19, 7.85 |
| | `OMPI_MCA_mpi_oversubscribe=0` (not kept) | 7.82, 13.55, 7.83 |
| | PRRTE | 8.06, 7.83, 7.65 |

Sizing the index won each round, but the ranges overlap and the ratio to Hydra is still 1.83.

Reading with `SO_PEEK_OFF` and consuming requests in bulk cut the context switches by 13% at 16 x 16 on
two busy cores, but took 6.6 s of CPU time instead of 1.7 s, probably because unconsumed data completes
each of Asio's waits at once. Not kept.

Three of banyan's six Open MPI 5 runs took 3 to 6 s longer than the others, and none of PRRTE's three
did (mpi-oversubscription.md has the cause); the virtual CPUs waited longer for the host in those rounds. At 20 x 16 on a
busy machine the launchers were level (3.55 and 3.50 s). The ranks took over 96% of the samples under
banyan, and under both launchers mostly yielded the CPU or read `/proc/kallsyms`.

## PMI-1 at 256 x 16, third attempt

In a profile on a busy machine, moving and freeing the table took about half of the time and the gets
30%. Values are now packed into as many bits as their batch's alphabet needs: 6 for the benchmark's
base64, 4 for hexadecimal. Six alternating runs on 32 idle cores at 858a578, in seconds:

| Variant | Runs | Median |
|---|---|---|
| Text | 2.04, 1.65, 1.59, 1.54, 1.51, 1.50 | 1.56 |
| Packed (kept) | 1.73, 1.60, 1.68, 1.53, 1.46, 1.52 | 1.56 |
| Packed, and requests consumed after the response | 1.72, 1.62, 1.57, 1.51, 1.56, 1.50 | 1.57 |
| Hydra 5 | 3.23, 3.39, 3.26, 2.98, 3.15, 3.13 | 3.19 |

Packing was expected to gain 12% and gained nothing here. It stays for the quarter to half of the store
that it saves. The step from 1.82 s came from the transfer and the rank start. A flat index of 8-byte
slots in place of `unordered_map` took 1.0% of a profile instead of 1.3%; it was not timed alone.

## A deferred exit inside a fence

The daemon defers a rank's exit for up to 5 s while `banyan-pmix` reads its last requests. An independent
reading found that a fence could be confirmed in that time. A test reproduced it: rank 0 exited inside a
fence while its server was paused, and rank 1's fence succeeded. The exit of a rank with an open PMIx fence
is now reported at once.

ThreadSanitizer then reported that the flush peeked at descriptors while the library closed them. The helper now
forgets a descriptor in `shutdown`, which the library calls first, under the lock that the peek holds.

## A server that stalls in finalization

The deferred exit had a timeout of 5 s, after which the rank counted as not finalized. With the 2 s of
`PMIx_Finalize`, a stall of 7 s therefore failed a correct job.

| Option | Outcome |
|---|---|
| Count the rank as finalized at the timeout | Not built: an exit without finalization would succeed |
| Look for unread requests in `/proc/net/tcp` | Not built: it misses a server that stalls after the read, as in a page fault on NFS |
| No timeout, and `SIGCONT` to the server every 5 s | Chosen. The verdict is always the server's. The job's `SIGKILL` ends the wait |

## Open MPI with only a loopback interface

`btl_tcp_if_exclude` is `127.0.0.1/8,sppp` by default (`btl_tcp_component.c`, 4.1.4), so ranks of different
local nodes had no transport. The test harness had set `btl_tcp_if_include=lo`, which hid that. The component
refuses to open if both lists are set, from any source, and variables take precedence over parameter files.

- Including `lo` for every tree on loopback would break the common file setting `btl_tcp_if_exclude=lo,docker0`.
- Excluding only `sppp` would break the usual workaround, `btl_tcp_if_include=lo` in a file.
- Chosen: include `lo` only if the machine has no other IPv4 address. It uses the daemon's existing list of
  interfaces, so it needs no system call. It conflicts only with an exclude list, in a file or a wrapper
  script, that omits loopback, which Open MPI's release notes forbid.

A file with `btl_tcp_if_exclude=docker0` did fail with that default. An empty `btl_tcp_if_exclude` variable beside
it fails too (4.1.4): the check compares the sources of the two lists, not their values. So no value is free of
conflicts, and the daemon now sets none if a variable or a parameter file has either list. It cannot know the
installation behind a wrapper, so it searches all that the environment refers to. A match in an unused installation
gives Open MPI's own behaviour. Jobs on one node get no list, and skip the search.

## A wrapper that clears the environment

Two ranks of a program that prints its world size:

| Library and wrapper | banyan | The library's launcher |
|---|---|---|
| MPICH 4.0.2, `env -i` | size 1 twice, status 0 | the same |
| Open MPI 4.1.4, `env -i PATH=... HOME=...` | size 1 twice, status 0 | the same |
| Open MPI 4.1.4, `env -i` | fails: its singleton daemon finds no ssh | not run |

Such a process sends nothing to the daemon, so only observation from outside remains. None of these was built:

| Option | Why not |
|---|---|
| Scan `/proc` for descendants that map `libmpi` and lack the variables | It misses short programs and static links. A mapped library is no `MPI_Init`, and a deliberate singleton in a task farm looks the same |
| Intercept `execve` with ptrace or seccomp | Every job would pay. ptrace excludes debuggers, and both disable setuid programs such as container runtimes |
| `LD_PRELOAD` or `LD_AUDIT` | They are variables too |
| Refuse `env -i` in the command line | It is valid without MPI, and invisible inside a script |

## MPI_Abort returns in MPICH 5

Its ch4 device writes `cmd=abort` and returns to the program; Hydra kills the rank at once. banyan reports an
abort 250 ms late, and in 5 of 5 runs the program went on through an allreduce and printed its result. The tests
had missed it because their other ranks never joined a later call. Killing the process would report its abort
at once, ahead of a peer's exit that caused it. The daemon now gets the writer's process id with `SO_PASSCRED` and
sends it `SIGSTOP`; no result was printed in 4 runs. As under Hydra, the process runs until the request is read.
The credentials cost less than the noise of a loaded machine: 100,000 requests on one CPU took 1.50 to 1.72 s of CPU
time with them and 1.50 to 1.66 s without, in five alternations.

## Status of MPI_Init

OpenPMIx calls `fence_nb` only when all local ranks have entered, and MPICH 5 first waits in shared memory. So
`banyan status` blamed whole nodes, or showed no fence. While some local rank has not initialized, those that
have now count as entered. The first version did this in the PMIx server only, and the new test failed with MPICH 5.
For `MPI_Finalize` the daemon would have to decode the clients' PMIx messages; not built.
