# Standby ranks

## Problem

A warm launch of 256 x 64 `true` on 64 one-core VMs took 1.7 times as long as the same processes without a
launcher. rank-start.md blamed slow machines and starved relays, and could explain only a part.

## Where the time went

It was CPU time. Microseconds per rank, mean of 16 VMs with 4 x 64 ranks each, from `perf record -a`:

| | The rank's process | `clone` and the start of `execve` | The rest | Total |
|---|---|---|---|---|
| `floor-probe` | 792 | 98 | 23 | 913 |
| banyan | 830 | 122 | 356 | 1,308 |

Of the rest, user code took 109 (some of it between launches; about 40 variables were allocated per rank),
`close` 59, creating sockets and pipes 40, and `close_range` 17. Relays are not starved: in traces of the first
design below, all 64 VMs began to start ranks within 11 ms of each other. The median VM then needed about 330 ms
and the slowest 550 ms.

## Designs

A resident node is idle between jobs. It now clones the next job's processes then, with `CLONE_VM` and their own
sockets and pipes. The store and output files follow through `SCM_RIGHTS`; `pidfd_getfd` would need `ptrace`
access to the parent. Such a child runs beside its parent's thread and shares its `errno`, hence the inline
system calls.

One core of a busy machine, 4 x 64. Its speed drifted by a factor of two, so the table gives all CPU time of a
launch in units of the ranks' user time in the same profile. The floor has 2.7 to 3.1.

| Design | CPU time |
|---|---|
| Before | 4.6 |
| Standby ranks and shared variables; the event loop starts a rank, a spawn thread waits for its `execve` | 3.7, 4.2 |
| The spawn thread does both, one rank at a time | 4.0 |
| The event loop does both, one rank at a time | 3.8 |
| The event loop does both, 64 at a time | 3.6 to 3.8 |
| Also: it waits only for a batch's last rank, and unused sockets are destroyed after the job (kept) | 3.4 |

The wrong guess was that `clone` dominates. The first design saved less than its share, because each exit then woke
the event loop once per socket. The daemon therefore keeps both ends of a socket until the rank writes to its session.

On 64 VMs, whole command in ms, alternating with the floor; each column is another set of machines or series:

| Ranks started at once per CPU | 8 runs | 11 runs | 13 runs |
|---|---|---|---|
| Floor | 373 | 357 | 361 |
| Before | 594 | 544 | |
| 1, without the last row above | 552 | | |
| 64, without the last row above | 508 | | |
| 64 | | 498 | |
| 16 (kept); this build also has later small changes | | 463 | 471 |

Three runs with `--trace` of the 508 ms design took 581 ms against 328 ms, and four runs of the kept one under
`perf` took 599 ms against 404 ms. In that profile a rank took 1,158 us against 913 us.

A job that follows another at once finds no standby ranks. It took 577 ms, of which 35 ms were the destruction of the
previous job's sockets. That now waits until the node is idle too. A third set of 64 VMs then gave these medians; the
machines differ by more than the designs above:

| | Floor | After a pause | At once after another job |
|---|---|---|---|
| Before, 5 rounds | 329 | 527 | 554 |
| Kept, the same rounds | 329 | 490 | 536 |
| Kept, 15 rounds | 336 | 489 | 531 |

The cold job did not get slower: 128 x 64 `sparse` took 1,483 and 1,501 ms before, and 1,451 and 1,399 ms after (7 and 6
alternating runs on the second and third set; the later builds have other changes too).

## One rank per node

256 x 1 on a quiet 32-core machine went from 27.8 to 21.5 ms, against floors of 12 to 15 ms. The parts were
measured on a busy machine:

| Change | Effect |
|---|---|
| A Unix socket instead of TLS to a root on the same machine | admitted after 3.1 ms instead of 6.0 ms |
| The tree file's nodes are parsed only if the first root is gone | 2.4 ms instead of 3.0 ms |
| `RemoveJob` follows the result by 3 ms | from the result to the exit, 3.2 ms instead of 4.0 ms; without TLS too |
| Standby ranks alone | 42.7 ms instead of 43.8 ms |
| Store and PMIx port prepared, no read of `/proc/self/status`, the teardown after the exit | event loop: 0.84 of the rank's CPU time instead of 1.13 |
| No `SIGCHLD` in a job's first 100 ms, sockets destroyed later | 0.68 |

Two more designs gained nothing on the quiet machine, and were not landed. Medians of 7 runs, three series:

| Design | 256 x 1 |
|---|---|
| Kept | 21.2, 23.8, 21.5 |
| The started vote waits up to 10 ms for the rank's exit, to travel with the drained vote | 21.5, 21.3, 22.3 |
| Also: the program is checked on the event loop, which a hung file system would block | 21.0, 22.8, 21.6 |

Radix 16 was slower on the VMs: 45 ms against 34 ms. Forwarding to the most distant child first took 46 ms there against
43 ms. `SCHED_BATCH` for idle event loops, so that a woken child does not preempt its relay, took 48 ms against 45 and
48 ms on the busy machine.

## The floor's method

The floor was the second repeat of a new `floor-probe`, and on the VMs it ran before the launches, back to back. It is
now a resident probe that alternates with them, after the same pause. On one machine the old method gave 12.0, 15.8
and 14.7 ms for 256 x 1, and the new one 13.7, 14.9 and 12.6 ms in between. On the third set of VMs the old method gave 309 ms
(283 to 385, 7 repeats) for 256 x 64, and the new one 336 ms (298 to 409); against the former, the ratio is 1.59. A fourth set therefore
alternated them. The methods agree, and the goal is met with little margin. Medians of 7 runs:

| Old method, no tree running | New method | banyan | Ratio, old | Ratio, new |
|---|---|---|---|---|
| 356 | 371 | 550 | 1.54 | 1.48 |
| 375 | 372 | 547 | 1.46 | 1.47 |
| 357 | 355 | 511 | 1.43 | 1.44 |

Emulated hosts count as separate machines, so at 256 x 64 their 16,384 standby ranks and the floor's processes
exhausted a `kernel.pid_max` of 32,768. The benchmark now refuses such a size.

## Wake-ups, page tables and the next job

256 x 1 still missed the goal. On a quiet 32-core machine its 22 ms were 1.5 ms until the admission, 4.2 ms for the prepare
vote, 14 ms from the start to the last exit, and 1.9 ms outside the launcher's clock. The 14 ms equal the floor. A profile
of a busy machine gave a rank 1.7 ms, of which 0.3 ms were `CPUID` exits and 0.26 ms spinning on semaphores of the kernel. At
once after another job, the prepare vote took 7 ms: `munmap` of the previous store alone took 0.13 ms per node.

One executable selected each change at run time. Twelve trees were resident on a quiet machine and launched in random order,
0.27 s apart. Median (range) of 42 runs, in ms. The floor was 15.6 (11.6 to 24), 2 ms above that of a machine with one tree.

| Design | After a pause | At once after another job |
|---|---|---|
| Before | 23.2 (21.2-34) | 26.8 (24.6-33) |
| The next three changes together | 21.0 (19.0-27) | 23.0 (20.5-27) |
| Without `SCHED_BATCH` for an idle event loop | 22.4 (20.4-33) | 24.1 (21.3-51) |
| Without the check of a cached local program on the event loop | 22.2 (20.1-30) | 23.8 (21.4-31) |
| Without `pwrite` for the store's header, and with no page touched in advance | 21.8 (19.7-30) | 25.1 (22.6-31) |
| The three, `RemoveJob` after 0.7 ms instead of 3, and the next store and port at once (kept) | 21.1 (18.8-38) | 21.8 (19.6-31) |

Two of these had been rejected above: `SCHED_BATCH` on a busy machine, and the inline check from medians of 7 runs, whose noise
exceeds the gain. This attempt first made a similar mistake. With the trees in a fixed order and 0.2 s apart, every tree from the
third on was 2 ms slower, probably from an earlier tree's acknowledgements, which are delayed by 0.4 s.

The inline check must not block. `RESOLVE_CACHED` alone does not ensure that, because the kernel may still revalidate the root
of an NFS mount, which a home directory often is. The lookup therefore also stays within a local root file system. **A program or
working directory on any other mount gains nothing from this change.**

Each of these was added to the three changes, and was not landed:

| Design | After a pause | At once | |
|---|---|---|---|
| The root announces the job before it tells the launcher | 20.8 | 23.0 | |
| One PMIx port for all jobs | 20.9 | 22.7 | |
| `RemoveJob` travels with the next job's announcement | 21.2 | 23.4 | |
| The event loop waits for the rank's exit, not for its `execve` | 21.2 | 23.1 | |
| The second and third together, a second spare store, and no `munmap` until the node is idle | 21.3 | 21.7 | helps only the second job of a series |
| The same with standby ranks for two jobs | 20.7 | 24.1 | its start took 16.7 ms instead of 14.7; not explained |

Other series, of 36 runs or in the fixed order, showed no gain from radix 4 or 16, from forwarding an announcement before
handling it, from `SCHED_BATCH` for standby ranks, or from creating them without the delay of 50 ms. A time slice of 0.1 ms for
the event loop, which makes it preempt more, cost 2 ms and suggested the opposite.

**The descriptor table.** Each standby process copied and then closed its daemon's whole table, about 16 descriptors per earlier
rank. It now shares the table and takes its own from `DescriptorSlots`. For 4 x 64 on one core of a busy machine, all CPU time
outside the ranks' programs fell from 0.66 and 0.66 of theirs to 0.57 and 0.56 (two alternating profiles of five launches), or by
about 0.1 ms per rank. That work runs between jobs, so it does not shorten a launch.

**Result: the goal is still missed.** `bench/warm_launch.py` with one tree, three alternating series of 13 runs, in ms:

| Commit | After a pause | At once | Floor | Ratios |
|---|---|---|---|---|
| 77d132b | 22.3, 22.7, 22.2 | 24.5, 26.9, 27.2 | 13.7, 15.2, 15.4 | 1.63, 1.49, 1.45; at once 1.79, 1.77, 1.77 |
| 5240cda | 20.8, 23.0, 20.6 | 20.6, 23.2, 20.7 | 13.1, 17.6, 13.2 | 1.59, 1.30, 1.57; at once 1.58, 1.32, 1.58 |

The low ratios are those of series in which the machine's host was busy, which slows the floor more than the launch. In the
series with a quiet host, about 1 ms is missing. The launcher takes 3.5 ms of the 20.7 and the prepare vote 3.5 ms. An earlier
comparison on an overloaded host, with floors of 12 to 53 ms, gave ratios from 1.15 to 2.5 and showed nothing.

For 4 x 64 on one core nothing changed: 258, 248 and 260 ms before, 260, 260 and 264 ms after, against floors of 195 to 219 ms.
The cold 64 x 64 `sparse` took 0.660, 0.706 and 0.687 s before and 0.679, 0.741 and 0.675 s after (medians of 3), and on another
machine 0.821 against 0.808 s (9 alternating launches). None of this has run on separate VMs.

Not built:

| Option | Why |
|---|---|
| `execve` during the prepare vote, stopped before the first instruction | It could overlap only the kernel's part of a rank, about a quarter, and would compete with the vote. |
| A cache of earlier checks, to skip the vote | A program that was deleted on one node would start on the others. |
| Reusing a store that no rank has written | A process that outlives its job could read the next job's keys. |
| Postponing a checkpoint | One is due after 16 KiB of announcements, and holds `StartJob` until it is committed. That is one launch in a few with a large environment. Not measured. |

## Removal

The goal of a warm launch at one rank per node was withdrawn, and none of these mechanisms gained 5% on the main job or
20% on anything else that users wait for. Their last commit is 63c718e:

| Removed | What it did |
|---|---|
| `daemon/ranks/standby_pool`, `os/process/standby_process`, `daemon/root/standby_segment` | created the next job's processes, sockets, store and PMIx listener on an idle node; `spawn/starter` also used it to overlap two `execve` calls |
| `os/io/local_path` | checked a cached, local program on the event loop instead of in a spawn thread |
| `os/scheduling/wakeup_preemption` | gave an idle daemon `SCHED_BATCH` |
