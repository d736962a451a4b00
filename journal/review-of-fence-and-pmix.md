# Review of the backup, the store's accounting and the PMIx client

A tester who wrote none of [the backup](fence-backup.md), [the accounting](store-accounting.md) or [the client](pmix-client.md) ran them with real processes on
four CPUs of a loaded machine, beside release 0.3.0 where that has the feature. Most cases ran once.

## Regressions

All three came from the audit module's handling of static TLS. Each has a test in `test_pmix_client.py` that fails without its fix.

| Symptom | Cause | Fix |
|---|---|---|
| `valgrind --error-exitcode=9 program` reported nothing and returned 0, if the libraries had over 800 bytes of TLS. conda-forge's Open MPI 5 has | The module restarts the program, and Valgrind does not follow `execve` | Valgrind's launcher drops the module |
| A restarted program had its executable's name and `AT_EXECFN`, not its link's or script's | The restart used `/proc/self/exe` | It repeats the original call |
| `dlopen` of a library with 1,400 bytes of initial-exec TLS failed in a program whose own libraries had 500 | Those came from the reserve for `dlopen` | Such libraries also cause a restart |

Only skipping the restart under Valgrind was rejected: a library with large initial-exec TLS would then fail to load. Other instrumentation that does not
follow `execve` was not available, and the manual names the option for it. A restarted program still has an empty `GLIBC_TUNABLES`.

## What held

| Area | Cases |
|---|---|
| Backup, after the loss of every second of 32 or 64 nodes | Nodes killed, terminated, frozen, or resumed after their death, cold and resident; a backup paused for 5 s; ranks that had finalized; 20 and 40 fences, also of one replaced key; nodes without puts; a prefetch; `banyan_init` after `MPI_Init`, with `stream` and by default. Every survivor read every value, within 2.1 s of the gate or of the pause's end |
| Backup's port | A cold launch whose range has no spare port; three attached jobs and one spare port; a retry on 20 nodes; two retried members of 20 nodes that share one backup. Behind a firewall the first fences took 0.2 s if it rejects and 8.4 s if it drops, as documented |
| Store limit | Eleven jobs of 1 to 500 fences, ten of them near or past a limit of 16 MiB. None failed in an earlier fence than under 0.3.0, and two that had failed now succeed |
| Client | Open MPI 4.1 and 5.0: `fork`, two programs in turn, half of the ranks without the module. One of the two: `system`, a user's audit module or tunables, ASan, `-pg`, `RTLD_DEEPBIND`, `ulimit -v`, a user namespace, closed stdin and stderr, mpi4py with `multiprocessing`, a nested `mpirun` or banyan. Each had the status of 0.3.0 |
| Faults in `MPI_Init` | Eleven jobs with both clients, in which a rank or daemon was killed, or paused for 2 s: each had the right status |
| Other programs | Java, Node.js, gdb and the loader as a command run. The load hid any cost of the module in 1,000 starts of `true` |

Not tried: a root failover during an upload.

By reading: a backup takes a port of `--port-range` without regard to other launches, so a range that fitted several concurrent streaming launches exactly needs one more for each.

## Changed tests

| Test | Verdict |
|---|---|
| `stream_test`: tests of repair, of the background's timing and of `fence_N_replicated` | Rightly deleted with that code. The tests of the backup have larger losses |
| `TableEntersEachMachineAboutOnceAfterADeath` | **Wrongly deleted**: dense readers still use the transfer graph after a death. Restored with such readers and the same bound |
| Two tests' counts of records, and one's list of phases | **Dropped without need.** Restored; the count is 2, because a stream now lasts as long as its job |
| `store_limit_schedule_test` | Stricter: it checks that gets charge nothing. Half of its `stream` seeds now have a backup, instead of being added |
| `test_default_fence.py` | Stricter: larger losses, a bound of 10 s, and no expected failure |
| The simulator's stream cases | Stricter: no cap of 15 lost nodes, and a bound on each get |
| The five `stream` regression seeds | Unchanged numbers, but without that cap and with another protocol they need not produce the schedules that found their bugs. Not verified by reverting the old fixes |
| `tests/system/mpi` | As strict. Only tests of `banyan-pmix` or its port are limited to libpmix's client |
| `optional_get_misses_fenced_key` | **Weaker**: one library's success and another's missing line passed. It counts the successes again |
| `pmix_fence_omits_commit` | As strict, but it runs only libpmix's client. Its program found no violation in 51 jobs with banyan's |
| Other reproducers of PMIx, MPI, the store and the fence | Their assertions are unchanged. The cases of PMIx 3.2 are separate known issues |

## Later fences succeed without the dropped puts

The author's verdict holds. The released manual says that after `BANYAN_ERR_LIMIT_EXCEEDED` "later fences succeed without it, and readers may find an older value or none".
It would be a wrong answer if the put's rank were not told first.

24 jobs of 20 x 2 ranks, in all three modes, ran 14 rounds of concurrent fences over random halves or fifths, or over all ranks, with a limit of 4 MiB. The participants of each fence got the
same status, and no get returned wrong bytes. 1,732 gets found no value, and in each case the owner had received the error between its put and that fence. With `stream`, 74 gets
returned `BANYAN_ERR_LIMIT_EXCEEDED`, as documented for a full store. The stores filled early, so 68% of the fences were refused.
