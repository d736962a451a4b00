# Review of the tests that changed for 0.3.0

By a developer who had not written the changes.

| Test | Verdict |
|---|---|
| `test_event_reaches_nodes_whose_clients_start_later`, both clients | As strict: the assertion is the same, and the late ranks now always start after the event. It no longer covers a registration that races with its event. |
| `test_hung_spawn` | As strict. It runs alone, in every build, with the same limits. |
| `death_fails_queued_nonblocking_sends` | Weaker: a limit that is too high by 2 passed. `nonblocking_send_limit_is_exact` now requires 65,536, with a receiver that makes no call. |
| `late_stop_removes_new_tree_file` | As strict. It shows the bug at 0ba720e. |
| `log_ends_at_file_size_limit` | Stricter: 4 events instead of 2, at the same limit. Judged by reading, since its setup fails at 0ba720e. |
| `test_small_address_space_fails_with_a_message[60]` | Correct. The job can fit, and a success needs all 9 ranks to finalize. The other limits still require the failure. |
| `wrapped_program_killed_silently` | Too weak: it accepted a kill after 1 s with a warning. It now requires the whole checkpoint, status 124 and no kill, and shows the bug at 0ba720e. |

## Earlier changes

| Test | State |
|---|---|
| `test_log_has_the_causes_of_a_dead_tree` | Restored, with [a fix](bugs/root-killed-before-logging-quorum-loss.md). |
| `ViewPassesABlackholedLink` | The old 5 ms covered only the hop from the cut-off node to its child. The test asserts that again, beside 700 ms for the whole detection. |
| `DenseReadersReceiveTheTableAboutOnce` | Still 109% instead of 107%. The first 3 of a scan's 64 values arrive twice, because three gets may be a row of a grid. No fix was tried. |

The `admission` simulation crashes, loses and cuts off the node that hosts the root. With the planted bug "acknowledge a rank's failure before its
commit", seed 93 reports a job that succeeds although a rank has failed.

## Restored after a second review

| Test | State |
|---|---|
| `test_full_queue_refuses_a_job_until_it_has_room` | Has its [old text and limits](bugs/three-tests-fail-under-load.md) in every build. |
| PMIx event and death | Run in the old, racing order and in the ordered one. |
| `test_hung_spawn` | The old test was wrong under load, where it failed in 1 of 30 release runs. A parent waits four mean latencies for a hung child, so with one callback of 0.7 s, 0.2.0 also starts too few hosts in 3 s. That case still runs alone in every build. The release build also runs its assertions under load, with 9 s. |
| `death_fails_queued_nonblocking_sends` | Requires exactly 65,536 again. The old test was wrong once `banyan_isend` continued earlier sends: a receiver in a fence takes two messages off the queue. It now enters the fence after the refusal. |
| The simulator's dead sets | Equal epochs cannot mean equal `dead_ranks`, which a finished rank enters without an epoch. They mean equal `failed_ranks`, and all nodes' `dead_ranks` must form one growing sequence. Comparing the Nth reports was wrong: the simulator defers and merges them. |
| The 1 s bound on gets | Also measured for the default fence with `--on-failure continue`. |
| `admission` | Unchanged, so that its seeds keep their meaning. `admission-overlap` has faults from 0.5 s apart. |
| `test_rotation_keeps_the_events_of_unfinished_jobs` | Fails on a missing log again, since a rotation now replaces the file atomically. |
| Flow control with 1,024 local ranks, and the exchange of 2 x 32 | Under TSan they took 106 and 88 s in one full run, with a timeout of 120 s, and 35 and 27 s alone on four CPUs. TSan's range checks lead the profile. With sanitizers they run alone, with the same load and limits. |

## Third review: 39ced86e to 499f4981

By a developer who had not written the changes.

| Test | Verdict |
|---|---|
| The full queue, the log's rotation, `death_fails_queued_nonblocking_sends`, `DeathChecker`, the exclusion of `smcuda` | Stricter. |
| The 1 s bound on gets, `test_hung_spawn`, PMIx event and death, `admission`, `paused_rename_overwrites_log` | Stricter: further cases, and the old ones remain. |
| `core_dump_delays_death` | Stricter: it must pass now. It is skipped if `core_pattern` sends the dump elsewhere. |
| `lossy_link_delays_death`, `root_only_path_delays_death`, `steady_reader_output_discarded`, `pmix_idle_connections`, `pmix_server_pause_fails_get`, `tree_two_hosts` | As strict: they wait for a condition, with the same limits. |
| The simulated network and transports | As strict: new operations only. |
| Flow control with 1,024 local ranks, and the exchange of 2 x 32 | Looser with sanitizers, where they run alone, for the cause above. The release build is as strict. |
| `unreadable_program_lacks_sessions` | Two nodes had replaced the one node that showed the bug. It now runs both. |

## From a691f42e to 789ade03

Another independent checker read these. The other changes are stricter or as strict. Only the last row's test was in a release.

| Looser | Reason |
|---|---|
| Two mesh tests omit the message and fetch channels; `next_program_hangs_after_early_exit` has one case | Their fixes were undone, and the bugs are known issues |
| `congested_link_repeats_output` has half the output and a ratio of 1.5 instead of 1.3 | Its developer set both before it first ran in CI. The fixed code reached 1.30 in 30 runs, and the bug 1.75 |
| Two scripts with random loss are removed | [Unit tests](bugs/bypass-resends-data.md) cover their cause, but not real processes |
| `test_abort_ends_the_job_and_leaves_no_files` may leave `Intel_MPI_*` | [A known issue](bugs/intel-mpi-leaves-shared-memory-file.md). It could hide a regression of that cleanup |

## After a09dfce3

The independent testers of each group of fixes read its changed tests. The others are stricter or as strict.

| Looser | Outcome |
|---|---|
| `test_job_without_pmix_starts_no_server` accepted a directory | A case without PMI-1 again accepts none |
| `blocked_stream_hangs_intel_abort` had 40 s instead of 12 s; two event scripts omitted status 137 | Restored |
| `partition_outlasts_time_limit`, `polls_starve_sender`, `rerun_member_grows_after_resume` | Restored when their fixes were undone |
| In the three scripts on first causes, the first failure leads by 1 s instead of 0.5 s | Kept. They now force the order of the reports, and fail without their fixes |
| `second_reader_gets_short_wait` accepts a failed get that has waited 2 s if the commit came later | Kept: that result is correct |
| `linked_event_log_is_not_written` accepts a refusal by `start` | Kept: that is the fix |
| `CompletesAfterTheDeathOfAGatewayAndTreeRoot` starts the repair itself | `TableCompletesOnANodeWhoseGraphNeighboursHaveAllDied` covers the product's call |
| `power_loss_empties_event_log` waits for the syncing process, so it does not check that `wait` does | Kept: on a busy disk a sync outlasts `wait`'s 0.5 s |
| `failover_forgets_kill` allows 22 s instead of 17 s for a timeout of 15 s | Kept, before its first run in CI: the bug is an unbounded wait |

## For 0.4.0: from f3a2775f to dbdc2303, and `test_default_fence.py` from 6355b8a3

By a tester who wrote none of the changes, by reading. Renames, comments, moved helpers and new cases are not listed. No fault test's time limit, seed or load was relaxed.

| Change | Verdict |
|---|---|
| `test_default_fence.py`, f01eb4d6: four reserved CPUs in place of an exclusive machine | As strict: the same 1 s |
| The same, 4130346a: five larger losses in place of three, a bound of 10 s, no expected failure | Stricter. `every_fourth` loses all holders in both modes, and `test_backup.py` has the deleted case of a job that loses every copy. The loss of exactly 15 holders is gone, but the backup would now answer it |
| The same, dca589fe: the guard against a complete table applies to every mode | Stricter. The default now streams, so this file no longer loses nodes after a collecting fence |
| `OverloadCausesFewViewsAndProlongsTheFailureTimeout` | Stricter: four seeds, cold and resident, include the old case |
| `tools/run_tests.py` no longer sets `HWLOC_COMPONENTS` | As strict. The variable had hidden the tests' synthetic topologies |
| Two new expected failures: an exit just before its node's loss, and Open MPI's abort after a disconnection | They replace no passing test |
| Gets past a full store must succeed instead of failing (`test_stream.py`, `stream_test`, `store_limit_schedule_test`, a reproducer) | Stricter, and the behaviour has changed on purpose |
| Four unchanged tests of `stream_test` on a table that must fit its store | **Weaker by that change:** a get that did not fit had failed, and would now bypass the store unnoticed. They now require that none does. `test_table_that_barely_fits_is_readable` cannot see a bypass, and relies on its unit test |
| Shared helpers for core files, `stop_job`, the large rank's program and the daemons' peak memory | As strict: the same timeouts, statuses and bounds |
| The reproducers of a death in a starting child and of repeated values across jobs must now pass | Stricter; their bodies are unchanged |
| `full_size_scenarios.py` | The old scenarios are unchanged. The new ones omit the targets of 1 s and 7 s, and keep the 10 s |
| Seed 520300001 must now pass | Stricter. Seed 630000242 is a new expected failure of the same kind |
| `mass_failure_kills_relayed_node` | An expected failure before and after. Its old schedule is now its control, which CI does not run; `RelayedNodeSurvivesWhileOtherNodesAreDelegated` covers that |
| The simulator extends a deadline for rolling pauses | Only new cases have those, and only for the paused node's own ranks |
| `RepeatedPausesOfAllNodesCauseNoTimeout` | New, and weaker than the promise: it accepts one expired lease in 200 nodes, which is a known issue |
| Two planted bugs name another test or case | Not rerun for this review |

## 86f69589 and f729b76b

By an independent reviewer, by reading; nothing was built or run.

| Change | Verdict |
|---|---|
| `RepeatedPausesOfAllNodesCauseNoTimeout`, `simulation_short_gaps`, `paused_root_and_nodes_resend_frames` | Stricter: no death is accepted, and two expected failures must now pass. f729b76b only adds a test |
| `repeated_pauses_kill_nodes` uses a resident tree | An expected failure before and after, so no passing check is lost. **The fixed cold case has no automatic test with real processes:** it is now the control, which runs only with `CONTROL=1`. `RepeatedPausesOfAllNodesCauseNoTimeout` simulates the same schedule on a cold tree, despite its fixture's name. The former control of 128 nodes is gone |
| The source of 86f69589 | No logic error found. Overdue and unrenewed targets total at most 128, and overdue ones have priority. Bypassing a slow link takes one more relayed round trip |
| The source of f729b76b | No logic error found. The scan still probes at most `clamp(node_count / 8, 64, 1216)` nodes per round, and the assignment of delegates is unchanged. **An unmeasured risk:** the scan now also runs if an outage or an overload silences all delegates. It does not exclude `starved_nodes_`, and a starved delegate's reports do not count. Within a few seconds the root can thus dial every target on a starved machine, which `select_overdue_targets` avoids because dials prolong the silence. The new test counts no dials |

## Changes since cdb0e8ff

Four testers who wrote none of these changes read them. All others were found as strict as before, or stricter.

| Test | What is less strict | Status |
|---|---|---|
| The simulator's check of 4 s after a verdict | It allowed stopped ranks for 6 s | Restored, with a [fix of the product](bugs/result-precedes-end-of-stopped-rank.md) |
| `BypassesASlowLinkToARunningPeerAfterADeath` | Removed: it required dials to a peer whose kernel acknowledges | Replaced by its opposite. No test shows a death that overtakes a slow control link on real processes |
| `partition_outlasts_time_limit` | 123 within 60 s, instead of 124 within 15 s | The launcher cannot know the outcome. The overrun is listed as a limit |
| `blocked_sync_hides_root_crash` | A start during a blocked sync is forbidden instead of required | Follows from [the store's invariant](queue-store-writers.md) |
| Two cases of `stream_test` | They disable the store's bypass | A new test covers the default of only the first |
| `test_plugins_with_devices_or_a_request_are_loaded` | It no longer asserts that `HWLOC_LIBXML=1` loads the plugin | The plugin loads on use, which `open_mpi_program_loses_xml_parser` checks |
| `upgrade_steps_omit_settings` | It compares with the same release without the variable, not with 0.3.0 | It still fails on 0.4.0 |

The scripts of the known bugs now share one preamble, whose timeout for a hang is 400 s; some had 170 s. On 0.4.0, 121 of the 124 showed their bug there. Two lacked their programs and were
ported, and `puts_after_overflow_exceed_machine_limit` passed while other tests changed the machine's shared memory.

## After the speed work

A reviewer who wrote none of them read the changes of tests since 911d0abd, and the earlier ones that had lacked a review. These are less strict, and the others as strict:

| Test | What is less strict | Status |
|---|---|---|
| `static_wrapper_drops_pmix_client` | It accepts status 125 with the cause, and checks a value instead of the client | The wrong answer is now a refusal, which the known issues list |
| `frozen_daemon_loses_rank_file_lines` | It waits for the watchdog's exit | `run` does not wait for that, which the known issues list. The original passed 32 of 32 runs, but is a race |
| Three tests of chains in `demand_test` | 300 reads instead of 600; the sampler's decision instead of the nodes' tables; one chain instead of 256 | They were new, and [the price of a local round trip](read-patterns.md#what-failed) changed. No test has all nodes with shared gateways pull for their chains |
| `suspension_leaves_script_command_stopped` | It avoids the race at the script's exit | That race remains an expected failure |
