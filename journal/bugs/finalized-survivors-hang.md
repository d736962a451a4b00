# A lost node never ended a job whose survivors had called `banyan_finalize`

- **Found by** the independent tester of the client library.
- **Cause.** A rank counted as told of every death from `banyan_init` on.
- **Fix.** `RankSessions` records the epoch of the dead set at `banyan_finalize`, and the rank counts as told only up to it.
- **Test.** `tests/reproducers/fence/finalized_survivors_hang.sh` and `JobProtocolTest.FinalizedRankOutlivesOnlyTheDeathsBeforeItsFinalization`.
- **Cost.** With `--on-failure auto`, a death now ends the job 5 s later if a running survivor finalized libbanyan before it, or has MPI initialized. `--on-failure continue` keeps such survivors running.
