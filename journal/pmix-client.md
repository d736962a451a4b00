# banyan's own PMIx client

**Problem.** libpmix's client gave seven wrong answers or crashes that no server can fix, three of them against the fence promise: it
caches an owner's keys for ever, merges concurrent gets, and hides handlers from its server. It also never asks for a remote rank's
`PMIX_HOSTNAME`, so a large job lacked that key. A throwaway client on top of libbanyan had shown a threefold gain in `MPI_Init`, and failed 56 of
102 tests, because it had its own fences and no events.

**Invariant.** A program's PMIx state that others can see is in its daemon. Both clients send the same requests to one `PmixService`.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Format of stored values | libpmix's wire encoding, which the client would have to reimplement; a neutral one that `banyan-pmix` translates | Neutral (`EntryList`). The daemon can then merge commits and find keys, and PMIx 3.2 mixes with later releases across nodes. Rare types are opaque results of `PMIx_Data_pack` |
| Where commits live | in `banyan-pmix`, fetched on demand; in the daemon | The daemon. That deleted the helper's local gets, ownerless gets, event cache and its timer threads |
| Which of two copies is newer | the address of the store's record, as before; a commit index | The index |
| Gets of a local owner | the store; the daemon | The daemon, at one round trip each. The store would ship keys of the local scope to every node, or fill up with commits that no fence follows. A node-local directory is the next step if a profile shows these gets |
| Connection | the inherited session socket; an abstract socket | Abstract: it survives wrappers that close descriptors, serves several programs in turn, and has the program's pid |
| Non-blocking fences | block in those that Open MPI waits for anyway; always a thread | A thread, which starts at the first non-blocking call or handler. Any waiting thread reads the socket, so blocking calls need none |
| libpmix's utilities (`PMIx_Data_pack`, topology), which crash without an initialization | reimplement; initialize libpmix lazily as a tool with `PMIX_TOOL_DO_NOT_CONNECT` | Lazily. Open MPI's start does not need them |
| Selection | `LD_LIBRARY_PATH`; `LD_PRELOAD`; `LD_AUDIT` | `LD_AUDIT`. The first is the only silent one, but loses to `DT_RPATH`, which conda and Spack use. The second aborts ASan programs |

The loader prints an error for an audit module that it cannot open, and has no way to suppress that.
- 32-bit programs: the entry has `$PLATFORM`, and they find a module that declines.
- Containers: a path below `/proc/self/fd` fails behind Python's `subprocess`, one below the daemon's `/proc/PID/fd` in a user namespace, and one in
  `/dev/shm` where that is `noexec`. So the module removes itself from the environment of a program that can change the file system's root. The
  error of that rule is safe: such programs' descendants use libpmix's client. It cannot see a static program.
- Before glibc 2.35 any audit module sends every call between libraries through the loader, so the module declines there.

## Wrong guesses

- We took a module without libc for invisible. But with any module the loader sizes static TLS before it loads the libraries, so every TSan program failed with
  "cannot allocate memory in static TLS block". `glibc.rtld.optional_static_tls` for all ranks would take the largest library's size from every thread's stack.
  So the module adds up the libraries' TLS segments, and executes the program again with that tunable only if they exceed the default reserve.
- The loader keeps the name that it searched for, so gdb put libpmix's symbols at the client's address. The module now corrects the name.
- Removing the files of `PMIX_REGISTER_CLEANUP` at `PMIx_Finalize` made Open MPI 4 print a warning in 9 tests: it unlinks its segment afterwards.
  They are now removed with the job.
- Answering `PMIX_HOSTNAME` in `banyan-pmix` changed nothing: releases 4.2.2 and 5.0.8 look only in their own cache. Registering every rank costs each client
  memory in proportion to the job.
- A libpmix that is initialized as a tool refuses `PMIx_Data_pack` for the program's own name, so the client passes no target.

## Measurements

`MPI_Init` and `MPI_Finalize` on 4 CPUs of a loaded machine: CPU seconds of the whole job in three alternating runs, or seven for `true`.

| Job | Release 0.3.0 | `--pmix-client system` | banyan's client |
|---|---|---|---|
| Open MPI 4.1.4, 4 x 32 | 6.05 to 6.22 | 5.97 to 6.34 | 4.37 to 4.56 |
| Open MPI 5.0, 2 x 16 | 4.35 to 4.82 | 4.58 to 4.61 | 4.22 to 4.49 |
| `true`, 4 x 64 | 0.28 to 0.30 | 0.28 to 0.29 | 0.30 to 0.34 |

So the audit module costs about 0.1 ms per program. These figures precede [the tuning](open-mpi-start.md).

mpi4py 3.1.4's own tests, without those of spawn and connect, gave 19 errors in 1,358 tests on two nodes. All are in `test_win`, which has 19 under release 0.3.0 too.
In 36 jobs a rank, a daemon or `banyan-hwloc` was killed or paused during `MPI_Init`: each ended with the right status and left no file.

## Newer releases

libpmix 6.1 deadlocks as the server, because `PMIx_Data_unpack` waits for the thread that calls it. `banyan-pmix` refuses it by its release, and its
programs use banyan's client. No package of release 7 existed, so it is tested only with a mock: the client passes its `PMIx_Init` on, and ends the job if that fails.
Release 7 sends its handshake only after the accept, so `TCP_DEFER_ACCEPT` now lasts 1 s instead of 600.

## Changed tests

- Tests of `banyan-pmix` itself (pauses, kills, its port, its library) now give `--pmix-client system`. The PMIx tests and reproducers run with both clients.
- `optional_get_misses_fenced_key` and `filtered_handler_hides_deaths` also ran the PMIx 3.2 that Open MPI 4.1 bundles, which no loader can replace. Those
  cases are now the known issues `pmix3_optional_get_misses_fenced_key` and `pmix3_filtered_handler_hides_deaths`.
