# The list of known losses and wrong answers, against the tests

An audit of the list that was made at 6355b8a3. It matched each entry with a test by name or by reading the test's name and journal entry. It did not revert the fixes.

| Part | Entries | Fixed, with a test | Otherwise |
|---|---|---|---|
| Losses and wrong answers of that README | 30 | 30 | |
| Those that it lacked, reproduced | 4 | 4 | |
| Those that it lacked, from reading | 8 | 5 | 3, below |
| Scripts from other launchers' reports and from operation | 37 | 33 pass | 4 need libpmix 5.0.12 or 7, which is not installed. `test_pmix_client.py` has their refusal and the missing timeout. |

25 of the 30 have a reproducer of their own name. The others:

| Entry | Test |
|---|---|
| `mass_failure_outage_kills_node` | `SurvivorsOutlastABlackoutAtAnyMoment` |
| `ctrl_z_after_ctrl_c` | `test_hangup_and_suspension_leave_the_grace_period` |
| `delayed_report_loses_first_cause` | `delayed_failure_loses_to_later_kill`, and `JobFailoverTest`; a lead of [50 ms and a round trip](order-of-causes.md) remains |
| `tree_ignores_slurm_layout` | `test_resident_tree_places_a_job_as_a_cold_launch_does` |
| `late_writer_is_killed` | `test_job_waits_for_a_descendant_that_holds_its_output` |

| Not fixed in full | State |
|---|---|
| An exit on another node replaces `MPI_Abort`'s code | Fixed unless that node misses the announcement: a [failed attempt](order-of-causes.md), and the expected failure `unobserved_exit_replaces_abort` |
| A rank that exits just before its node's crash counts as dead | The 0.3 s are 0.1 s (`paused_relay_loses_finished_rank`). No other node can know of a later exit. It is a listed limit, with the expected failure `exit_before_node_loss_counts_as_death`. |
| After a limit error, later fences succeed without the dropped puts | [Documented behaviour](bugs/limit-drops-put-of-next-fence.md): the put's rank gets the error first (`earlier_fence_omits_dropped_put`) |

Of the 26 hangs and refusals, 10 are still expected failures.

## Input files as users save them

Each sample was rewritten with other line ends, a byte-order mark, blank lines, trailing spaces and the like: two host files, `PBS_NODEFILE`, `PE_HOSTFILE`, `--exclude`,
`--configfile`, `--multi-prog`, a file of MCA parameters and a tree file. Of 125 variants, 109 gave the same result. 14 were refused with their cause: empty files, and tree files that are
no JSON or have other types. An empty list of exclusions or parameters means none, as documented. Key files, `slurm.conf` and LSF's affinity file were not tried.
