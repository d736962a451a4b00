# Reproducers that failed only now and then

302 strict scripts ran 6,611 times on five builds from 39ced86 on, isolated as in `test_reproducers.py`. Up to about 50 shared four CPUs,
where CI gives each script four of its own. 272 scripts ran at least 10 times, and 24 CPU-heavy ones fewer than 5 times.
`pmix_fence_omits_commit`, `wait_ignores_log_of_older_release` and scripts newer than b1d47670 did not run. These counts cannot exclude a rate of 0.2% for any one script.

Ten runs failed. The counts of runs precede each change.

| Script | Failed | Cause | Change |
|---|---|---|---|
| `mtu_blackhole_hangs_launcher` | 1 of 72 | [A bug in the launcher](bugs/silent-root-redialed-with-large-segments.md) | Fixed; 0 of 80 |
| `root_only_path_delays_death` | 1 of about 25 | It read the `dead` events as soon as the ranks' other threads had written `fence_error`. | It waits for both, and so does `lossy_link_delays_death`. |
| `steady_reader_output_discarded` | 2 of 10 | The reader took nothing for 3 s, presumably because Python had not started. | The launcher starts after the reader. |
| `pmix_server_pause_fails_get` | 2 of 16 | Polling and `ps` outlasted the job's 1 s. | It finds the server first. Under more load: 21 of 96 before, 0 of 96 after. |
| `paused_rename_overwrites_log` | 3 of 43 | gdb waited for a CPU while it held the root, which was replaced before the rotation. | gdb has its own session, and so its own scheduler autogroup. Under more load: 8 of 30 before, 0 of 30 after. |
| `stop_with_full_queue_leaves_tree` | 1 of 2 | It needs about 400 s of CPU time, and passed the 400 s timeout on shared CPUs. Alone it takes 121 s. | None |

`pmix_idle_connections` and `tree_two_hosts.sh` never failed, but assumed that a port or a namespace existed after 0.3 s. They now wait for it.

**Failed attempt.** A breakpoint in place of gdb's catchpoint: 8 of 30 runs failed, against 7 of 30.

**The changed scripts still show their bugs**, on 15abd60, or `paused_rename_overwrites_log` without hard links on 39ced86. The exception is `lossy_link_delays_death`:
on 15abd60 it passed 9 of 9 runs, with delays of up to 9.2 s, and 8 of 8 before the change. Its packet loss is random, so it detects a regression only rarely.

## Remaining margins

| Script | Has | Four runs with another value |
|---|---|---|
| `peer_abort_replaces_wrapped_exit` | A wrapper's 0.1 s within the abort's 250 ms | All fail with 0.35 s. |
| `answered_pauses_end_tree` | Gaps of 12 ms; no failure in over 100 runs | Three fail with 2 ms. All pass with pauses of 3.2 s. |
| `cut_off_root_logs_false_result`, `replaced_root_answers_clients` | An outage of 2.8 s | All pass with 3.3 s. |
