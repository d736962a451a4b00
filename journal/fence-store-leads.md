# Leads on streams, fences and libbanyan

The independent testers of release 0.2.0 read or saw these once, without a reproducer.

| Lead | Verdict | Test |
|---|---|---|
| With `stream`, a substitute with a full store does not take over a lost copy | True and documented, but no silent loss. Gets there return `BANYAN_ERR_LIMIT_EXCEEDED`. A substitute counts as a holder only once it has voted that it has the copy, so the loss of the last one ends the job. Checked in simulation only | `StreamTest.LossOfTheLastHolderEndsTheJobIfTheSubstitutesAreFull` |
| Two random runs with `stream` and a small store hung in a get | Probably [this fixed bug](bugs/streamed-get-hangs-after-ifence-put.md). No hang in over 300 further simulated schedules per mode | `store_limit_schedule_test` |
| A stream never ends if a node with an empty contribution dies | [Real, fixed](bugs/stream-never-ends.md) | `StreamTest.StreamEndsAfterTheDeathOfANodeThatHasPutNothing` |
| Abandoned blocks inflate `total_bytes` | [Real, fixed](bugs/limit-error-repeats-on-other-sets.md) | `FenceTest.AbandonedBlocksDoNotCountAgainstALaterTable` |
| Jobs with MPI and libbanyan skip the table's completion | [Real, fixed](bugs/default-fence-loses-values.md) | `mpi/mpi_step_disables_collected_fence.sh` |
| A second `banyan_finalize` returns while the first flushes | [Real, fixed](bugs/calls-during-finalize.md) | `concurrent_finalize_waits_for_sends` |
| A put of 16 MiB aborts a rank that is short of memory | [Real, fixed](bugs/put-aborts-without-memory.md) | `client/put_aborts_without_memory.sh` |

One new observation, in simulation: when three neighbouring nodes scanned a table of three overlapping streams, a fifth of the gets waited
0.3 to 0.6 s, and then succeeded. That matches two of `ContributionPuller`'s checks of the transfer graph; it was not traced.
