# A finished rank was listed as dead after its parent node's pause

- **Found** as a lead by an independent tester. The rank exited with 0 during the pause, 0.8 s before its node crashed.
- **Cause.** [The report of normal exits](finalized-rank-in-dead-set.md) follows the control tree, so the root learned of the crash first.
- **Fix.** A report that is unacknowledged after 0.2 s also goes to a node in another subtree of the root, which reports it as its own.
  A direct connection would let every node dial a paused root.
- **Remains.** During such a pause, an exit within about 0.3 s before the crash still counts as a death. So does any exit before the bypass, if the second path is paused too.
- **Tests.** The reproducer `history/paused_relay_loses_finished_rank` and `JobProtocolTest.RankThatFinishedDuringItsParentsPauseIsNotDead`.
- **Cost.** One connection per node whose report is acknowledged late.
