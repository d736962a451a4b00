# How a program gets banyan's PMIx client

**Problem.** Release 0.4.0 selected [the client](pmix-client.md) with an `LD_AUDIT` module. With any such module, glibc sets up thread-local storage before it loads the program's
libraries, so these get dynamic TLS, whose first access calls `malloc`. Testers found that `banyan run memusage ls` crashed, that `std::bad_alloc` aborted, and that plugins and `ld.so PROGRAM`
failed to load. No check within the module can undo that, because the loader decides before it calls the module.

**Invariant.** A process that loads no libpmix has only one more library, without TLS, dependencies or PMIx symbols. A process that loads one has the client in that library, however it finds the functions.

## Designs

| Design | Mechanism |
|---|---|
| Audit | Release 0.4.0 |
| Path | A directory in `LD_LIBRARY_PATH` has the client as `libpmix.so.2`. The prototype was told which libpmix to wrap |
| Stubs | A preloaded library defines all PMIx functions, and loads the client at the first call |
| Hook (chosen) | A preloaded library defines `__gmon_start__`, which the `_init` of every library calls. For libpmix it loads the client, which rewrites that library's symbol table and the relocations that point to it. It also corrects `LD_PRELOAD` at each `exec` |

The commit "Add the comparison of the PMIx client's loaders" has the prototypes and the script. A cell names the client that the program got.

| Program | Audit | Path | Stubs | Hook |
|---|---|---|---|---|
| Plain; a plugin; gprof, also with a plugin; `perf stat`; ASan; TSan; an allocator with static TLS; behind a static wrapper | own | own | own | own |
| `DT_RPATH` | own | libpmix | own | own |
| A copied libpmix in `LD_LIBRARY_PATH` | libpmix | libpmix | own | own |
| A wrapper replaces `LD_PRELOAD` | own | own | libpmix | own |
| `RTLD_DEEPBIND`; `dlsym` in libpmix | own | own | libpmix | own |
| `dlsym(RTLD_DEFAULT, "PMIx_Init")` without libpmix | null | null | finds a stub | null |
| memusage | crashes | own | libpmix | own |
| heaptrack, whose thread hides the client from the script | hangs or fails | runs | runs | runs |
| Valgrind | libpmix | own | own | own |
| The allocator through `ld.so PROGRAM` | fails | own | own | own |
| Red Hat's glibc 2.34, with `DT_RPATH` | fails | libpmix | own | own |
| A set-ID program | runs | runs | runs | runs |
| Behind `unshare` | libpmix | own | own | own |
| A container hides the files | runs | runs | the loader's error | runs |

Stubs and Hook had the new client, which no longer imports `_dl_find_object`, and the same path, which satisfies ASan.

CPU seconds of a whole job on four CPUs of a loaded machine, in five alternating runs. The elapsed times varied up to tenfold with that load. `MPI_Init` at 2,000 x 64 is not measured here.

| Job | Audit | Stubs | Hook |
|---|---|---|---|
| Open MPI 4.1.4, 64 ranks | 1.52 to 1.68 | 1.54 to 1.68 | 1.55 to 1.66 |
| Open MPI 5, 32 ranks | 1.60 to 2.91 | 1.82 to 2.70 | 1.85 to 2.78 |
| `PMIx_Init`, 256 ranks | 0.82 to 0.93 | 0.78 to 0.88 | 0.80 to 0.95 |
| A script that runs `true` 3,000 times | 3.02 to 3.34 | 3.15 to 3.43 | 3.11 to 3.31 |

Not built:
- **A component of libpmix**, through `PMIX_MCA_mca_base_component_path`. It would need no variable of the loader. But it is loaded within `PMIx_Init`, which would go on to start its thread and to connect.
- **An audit module that executes the program again** without itself. Every program would start twice, and the restart already failed under Valgrind, `ld.so` and `fexecve`.
- **Intercepting `dlopen`.** The loader takes the run path and `$ORIGIN` from the caller, which would be the hook.

## Details

| Question | Options | Choice |
|---|---|---|
| ASan's shared runtime must be the first library | `ASAN_OPTIONS`, which a wrapper may replace; `__asan_default_options`, which a program may define; a path that contains `libasan.so` | The path. It passes through a directory of that name, because the static runtime aborts if a mapped file has it, as a link would after `cp -L`. The cost: a program without ASan that links an instrumented library is no longer refused, unless the user preloads something |
| `-pg` defines `__gmon_start__` in the program | export stubs too; rewrite that symbol | The hook's constructor rewrites it, and checks the initial libraries |
| The client's imports from libpmix | `DT_NEEDED`; local definitions that look them up | Local ones, so a libpmix with a wheel's soname works |
| Containers | guess from a program's imports, as before; test the file at `exec` | The test, which also keeps the client where the file is visible. Go calls no libc, so three runtimes are recognized by name. Before, every Go wrapper lost the client |
| The plugins that [Open MPI's start](open-mpi-start.md) skips | a search hook no longer exists | The client replaces `dlopen` within libopen-pal and libhwloc. hwloc's XML plugin is now a proxy that loads the real one at its first use |

## What a program sees in LD_PRELOAD

A tester found that scripts which compare the variable with what they have set executed themselves for ever, and that make and `eval` expanded `$PLATFORM`.
The rule is now: the loader gets the entry that it needs, and the hook's constructor gives the program the value that its caller has set.

| Option | Verdict |
|---|---|
| Hide the entry from all programs | Not built. Every dynamic program that executes without libc's symbols, as Go does, would silently lose the client, and each `system` would need a second shell |
| Hide it only when a caller removes it twice | Not built. A script would run a third time, and a check without a loop would still fail |
| Hide an entry that the hook has restored (chosen) | A prefix of its path marks it, so no other variable is needed. `system` and `popen` are intercepted, and start a second shell only then |
| `${PLATFORM}` | Not built. It helps make, but not `set -u` or tcsh |
| No `$PLATFORM` | Each 32-bit program would print a loader error |
| Programs see `native-64` in its place (chosen) | The same length, so the constructor edits the string in place. Each `exec` copies the environment's pointers |

## The path after an upgrade in place

Ranks pass their variables on, as through `sbatch`, so a path must be safe after its daemon's end and on other hosts.

| Option | Verdict |
|---|---|
| Links in `/dev/shm`, as before | Any user can create that path once it is gone |
| The rank's own `/proc/self/fd` | A wrapper may close descriptors |
| The home directory, or `/run/user` | The first is shared and may be read-only, and the second is absent under Slurm |
| The same links, through the daemon's `/proc/PID/fd` (chosen) | The kernel refuses another user's descriptors. It does not refuse root, so the path also has a random name that only the owner can list |

A prefix with a space, a colon or a dollar sign uses that path too, because `LD_PRELOAD` cannot quote them.

## What remains

A libpmix in a namespace of `dlmopen` does not see the hook. A static or Go wrapper that replaces `LD_PRELOAD` loses it, and so does a Go wrapper whose caller has replaced it; [the daemon detects that](bugs/static-wrapper-drops-pmix-client.md). Of two libpmix in one process only the first gets the client.
