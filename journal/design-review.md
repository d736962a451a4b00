# Review of the design and the manual before 0.1.0

The question was whether a new user can follow the manual, and whether the code has the structure
that it describes. The code review covered the include graph, the protocols' header comments, the
schemas, and searches for repeated lines, unused names and everyday words. It did not read every function.

## The manual

An unprivileged user ran `make demo` and `make install` into a temporary prefix from a fresh clone, then
the examples in C, Fortran, Python, MPICH and Open MPI, several programs, ensembles, a resident tree
and the agent. Local nodes replaced remote hosts, in smaller numbers. The ssh, Slurm and systemd
examples, package installation, and the long campaigns of `docs/testing.md` were not run.

| Finding | Change |
|---|---|
| After `make install`, a program linked with only `-lbanyan` did not start (status 127): the loader's cache lacks the new library. With a private prefix it did not compile | The examples use `pkg-config`, which adds a run path |
| Both ensemble examples failed with status 127: `./model` is resolved after `--chdir` | `../model`, and the rule is stated |
| `pack_records.py` failed because its output directory did not exist | The example creates it |
| One page allowed key files of 65,536 bytes; the code and another page allow 4,096 | Stated once |
| The security page said that every connection is encrypted, that daemons always listen on all interfaces, and that one refusal proves a crash | Corrected: PMIx is plaintext on loopback, local launches use loopback, and a verdict takes two peers |
| Build and run-time dependencies, the default store limit and the costs of static linking were missing | Added to `docs/operations.md` |

## The code

| Subject | Finding | Change |
|---|---|---|
| Layers | No violation, but all layers share one include path, so nothing prevented one | `test_layers.py` |
| Duplication | Of the 40 longest pairs of 6 or more similar lines, 2 are identical: a pytest fixture, and two argument lists in the Python binding. Neither is in `src` | None |
| File sizes | At most 333 lines in `src` and 456 in `tests` | None |
| Directories | `src/cli` had 58 files; the next in `src` has 32 | Four subdirectories; 20 files remain |
| Dead code | `Reducer::abandon_votes` with its wire message, and `Proposer::is_elected`, had no caller | Removed |
| Comments | The formatter had merged three rows of the fence protocol's table | Restored |
| Names | `SpawnQueue::advance`; `victim` in two tests | Renamed. `start`, `stop`, `arm` and `reap` stay, where the class is the noun |

Every known fault of other launchers that the tests were meant to cover has an asserting test. An exit
after `banyan_init` already ran 500 times, and one after a PMI-1 init now does too, up from 50. After a
real `MPI_Init` it runs once per library. The test of a line with a pause in it now also checks the label.

## Not changed

- `libbanyan` and the daemon exchange no version, although they share the store's layout. A program
  whose run path names an older installation would not be refused. This needs a check before the
  layout or the rank protocol changes in a second release.
- The default store limit applies to each job, so jobs that share a node can together exceed its memory.

## Second review, of the changes since 5ef6425

It read the added lines of `src`, `bench`, `tools` and `bindings` up to c722803 with a few lines of context,
and all of `src/core/messaging`. It looked for local errors, and did not check the safety arguments of the
election or the replicated log. Both items under "Not changed" had been resolved: the rank protocol has a
version, and a node's stores share a limit.

| Finding | Change |
|---|---|
| `FenceStream::handle_missing_contribution` had no caller, so a read-ahead through a node that is not a holder was never relayed. No get depends on a read-ahead, so no test failed. A search for unused names found it | Connected, with a test (65afe6d) |
| With a limit of 20 to 40 open files, `-n 64` reported a lost node and no cause. From 48 to 256 the error named whichever system call failed | Refused before any rank runs, with the limit and a sufficient value |
| An empty store takes over 2 MiB of file size, and a lower `ulimit -f` gave only "Cannot allocate memory" | The message and the manual name the limit |
| A copied callback on a stream that is never read; `__clone` declared twice; two `fcntl` calls that repeated `set_activity_signal` | Removed |
| Four comments that the formatter had split; `victims` in two test files | Rewritten; renamed |
| The manual omitted the links of one local node, the kernel versions of the huge page mount, one fuzzer and `banyan_strerror`, and said that a mailbox is sealed against any resizing | Corrected |

The lowest limits on open files at which 1, 8, 64, 128 and 400 sleeping ranks ran on one node were about 41,
149, 708, 1,190 and 3,322, by bisection with one run per value. A running rank takes 8 descriptors, and a
staged one almost twice as many. Refusing below that worst case would reject 64 ranks under a limit of
1,024, which works. The refusal therefore applies below 8 per rank plus 64, and a start can still fail
above that, with "Too many open files". Ranks that exit at once used to fit a somewhat lower limit.

There was no layering violation, no experiment switch and no identical run of 6 lines in `src`, whose longest
file has 420 lines. An unprivileged user's job of 1,000 ranks got the huge page mount. The fallbacks for
older kernels were read, but not run.

Not changed:

- `GroupKiller` and the starter's `GroupDeathSignal` use the same kernel mechanism. They stay separate
  because the first kills on destruction and the second must not.
- `core/store/transfer.cpp` has both the pushes along a tree and the offers for pulls.
- `tests/unit/core/launch_test.cpp` has 527 lines.

## Third review, of the changes since fc1fe10

It read the changes to `src` up to 4b2d8a6, but did not check the timing arguments of the takeover policy.

| Finding | Change |
|---|---|
| A kill missed a standby process whose `setpgid` fell between the two system calls of `signal_group`. The destructor would then block the event loop forever. A test with 2,000 kills lost one in 1 of 3 runs | The parent creates the group; 0 of 24 runs (9e30ea3) |
| The pacer took a change of a clock's offset for a queue. In a model of 16 idle links, a step of 50 ms gave an interval of 200 ms for 40 s | The smallest round trip limits the interval (bd9942c). By reading, a step now suspends pacing instead; no test covers it |
| A poller learned of a CPU quota only by exhausting it. An attempt to measure that on a busy machine showed nothing | No polling under a quota (baab964) |
| `libbanyan` parsed `/proc/loadavg` twice; `job_processes.cpp` both started and ended ranks | Merged; split |
| The manual omitted polling in small launches, the launcher's early return, the executable's huge pages and a standby rank's start time. The changelog listed new features under 0.1.0 | Corrected |

An unprivileged user built, installed and ran a fresh clone: the demo, the examples in three languages, MPICH,
Open MPI, an ensemble and a resident tree, all on local nodes. Nothing failed, except Open MPI between nodes
when loopback was the only interface. On two cores, 450 small cold launches and 150 resident jobs left no
descriptor and no child in the daemon that was examined. The library of fc1fe10 passed four cases of
`banyan-traffic` with the new daemon. No older kernel and no other architecture was run.

Not changed:

- `banyan_get` yields the CPU in a scan. That acts only with two ranks per CPU, and it gains in some
  measurements and loses in others (`table-scans.md`).
- `TreeFileReader` cuts the JSON text at a fixed string to postpone parsing the nodes. Any other layout is parsed whole.
- `net/connection.cpp` has 424 lines.
