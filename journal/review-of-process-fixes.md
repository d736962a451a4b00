# Review of the fixes for programs, background writers, signals, output inodes and stdin

An independent tester ran about 110 cases with real processes, on the fixed code and, where it has the options, on release 0.3.0. The machine was loaded by other work.

## Fixed

| Case | 0.3.0 | After the fixes | Cause and repair |
|---|---|---|---|
| `--output none`, 4 ranks of 1 GiB, 4 CPUs | 0.10 to 0.13 s | 16.3 and 16.5 s | The data passed the line assembler, a lock on `/dev/null` and the job's flow control, so a slow reader of the other stream blocked it too. The pipe now drops it: 1.37 to 1.47 s |
| A rank removes its `%t` file or that directory, then prints | 0 | The file reappears, or 125 | The check for a replaced inode reopened the path with `O_CREAT` |
| `srun.banyan` or `--stdin all`, and `setsid --fork monitor >/dev/null 2>&1` | 0 | 125 after `--filter-timeout` | Only the last rank's stdin pipe was known, so readers of the others were filters |
| A time limit, signal or lost node ends the wrapper of a dead program | 124 for the time limit | 143, "killed by signal 15" | Banyan's own signal replaced the provisional cause. It now stays, with status 1 |
| A rerun replaces a file of mode 600 | | Readable until `fchmod` | Found by reading, and not tested: the window is two system calls. The file is now created private |

The pipe of `--output none` still costs something: 2 million writes of 60 bytes take 0.64 to 0.79 s instead of 0.17 s. A lock on a direct `/dev/null` would also show its
last close, but would block programs that lock their stdout, as `make --output-sync` does.

`GFORTRAN_UNBUFFERED_PRECONNECTED` costs nothing measurable on a pipe. Redirected to a local file, 300,000 short lines take 0.51 to 0.54 s instead of 0.37 to 0.43 s, and long records
are unchanged. A network file system was not measured.

## Not fixed, and listed as known issues

All but the end-of-file and the exit before a crash were fixed later: see [job-end.md](job-end.md#after-the-review) and [program-identity.md](program-identity.md#after-the-review).

| Case | Why not |
|---|---|
| A peer's abort precedes a wrapped program's death, and ends its wrapper. As in 0.3.0 | The root would have to ask every node for ended sessions before each abort, and an unfinalized MPI program is no death by itself |
| A background process of an exited rank gets only `SIGKILL`. `sleep 100 & exit 3` now takes `--kill-timeout`, not 1 s | The signal would cut off `save & exit 3`. Sparing failed ranks and filters, and keeping a time limit from being withdrawn, takes three more rules |
| It gets end-of-file at its rank's exit, with status 0. As in 0.3.0 | If the input went on, a background `cat` on a terminal would fail the job at `--filter-timeout` |
| `yes &` with a reader of about 10 MB/s ran for over 25 s at `--filter-timeout 2`; 0.3.0 ended after 1.2 s | It looks like `cat large_file &`, whose output a slow reader must not cut off |
| A process outside the job holds a rank's pipe, and an unrelated descendant is blamed. 0.3.0 gave 0 | `poll` does not name the holder, and rules from `/proc` are not to grow |
| With `--on-failure continue`, a process enters a barrier in the PMI session of one that has exited. 0.3.0 gave 0 | No MPI library supports that. Its barrier should end the deferral, as a new session does; not tried |
| An exit just before its node's crash counts as a death | No fix exists. If the node crashes before its report leaves, survivors see the same as after a crash before the exit. An acknowledged `banyan_finalize` would not do, because a signal after it is still a death |

An ensemble whose stdin is a pipe now needs `TMPDIR`, and fails if one member reads 1 GiB more than another. Both have a message, and now an upgrade step.

## No fault found

- **Programs:** a fork that outlives the crash, `pthread_exit` in `main`, a PID namespace, a stopped program, retries, and nested launches with closed descriptors or `--export NONE`. PMI, libbanyan, Open MPI 5 and MPICH 5 programs
  in sequence, also with `--on-failure continue`. After `exec` without `banyan_finalize`, the rank dies only with its process, as in 0.3.0.
- **Files:** symbolic links (dangling, and between ranks and streams), FIFOs, an unwritable directory. A hard link, or a descriptor that the calling shell holds, keeps the old inode, as the changelog says.
- **Stdin:** 100 MB to 16 ranks, with ranks that exit, close it or never read; members and retries; a closed stdin, a directory, `/proc` and an offset. An idle rank delays 100 MB by the documented 10 s.
- **Signals:** Ctrl-Z with a background writer, the time limit, `SIGTERM`, `SIGKILL`, `stop` and queued members. Checkpoints of 8 to 40 s after a closed pipe, `stop`, `kill` and `SIGTERM`.
- **Heartbeats:** 300 sleeping threads on one CPU suffice for `SCHED_IDLE`. A busy process of another session did not slow that rank.

## Changed tests

| Test | Verdict |
|---|---|
| `test_grandchild_*holds_stdout*` (two), `idle_writer` of `test_filters_finish_after_their_ranks` | As decided: 125 at the timeout. The checks for strays and for the complete file remain |
| `test_other_descendants_do_not_get_the_filter_timeout`, `test_killed_descendant_that_could_still_write_is_named`, `test_background_writer_is_named_after_a_forwarded_sighup`, `idle_process_counts_as_filter`, `saved_environment_hides_descendants` | As decided: the process no longer holds the rank's streams, and the assertions are the same |
| `test_unbuffered_binary_output_is_unchanged` | Weaker: no writer remained when the terminal was closed. Restored, with status 125 |
| `KillsASetsidGrandchildThatHoldsStdout` | Weaker: it allowed any number of reports of lost output, or none. It now requires one |
| `SetsVariablesOnceAndOverridesInheritedOnes` | As strict, but it failed, because it lacked the PALS variables. Added |
| `late_writer_is_killed` (deleted) | Its replacement is stricter: it requires the result and status 0, in four output modes |
| `wrapper_delays_crash` | As strict: 12 s still exceed the 10 s, and it fails on 0.3.0 |
| `fortran_abort_hangs_in_print` | Stricter, but now for a file instead of a pipe |
| `peer_abort_replaces_*_exit`, with `--pmix-client system` | Needed, because they pause `banyan-pmix`. Without the pause, banyan's client gives 43 too |
| `test_sigterm_still_ends_a_node_of_a_slurm_job` (replaced) | It asserted the alarm that was to be deleted |
| `BufferedHeartbeatsDoNotRenewTheLease` | The bound on the lease is the same, and is checked twice |
| New: `test_signal_does_not_wait_for_the_wrapper`, `test_lost_node_does_not_wait_for_the_wrapper` | They accepted status 143, and the second asserted nothing. Both now check the result |

Of the 47 cases that the fixes added to `tests/system/jobs`, 43 fail on 0.3.0. Those that use `--kill-timeout` or `--stdin all` fail there at the option, which shows little. The other four guard against regressions:
`test_two_names_of_one_file_lose_no_output` (three) and `test_next_program_follows_one_that_no_rank_has_finalized`.
