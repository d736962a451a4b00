# Open: a finished rank is listed as dead after its parent node's pause

- **Found** as a lead by an independent tester. The rank exited with 0 during the pause, 0.8 s before its node crashed.
- **Cause.** [The report of normal exits](bug-finalized-rank-in-dead-set.md) follows the control tree, so the root learns of the crash first.
- **Open.** No code was tried. An announced dead set cannot shrink. The report would need a second route, or the announcement would have to wait for the parent.
- **Test.** `history/paused_relay_loses_finished_rank.sh`, an expected failure.
