# Rank exits postpone table completion

Found by an independent tester. Test: `tests/reproducers/fence/rank_exits_postpone_table_completion.sh`.

Each rank exit restarted the background transfer's pause, so values were lost 20 s after the fence.
Exits now have the same 10 s limit as misses. `StreamTest.EndingRanksPauseTheBackgroundForALimitedTime` covers `stream`.

**Cost.** After 10 s the transfer competes with exiting ranks. Not measured.
