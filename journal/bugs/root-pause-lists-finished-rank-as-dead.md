# A finished rank was listed as dead after a root's pause

- **Found** by a tester. A rank exited while the root paused, and its node failed 0.5 s later.
- **Cause.** A child of the root never relayed an unacknowledged report of an exit, which assumed that the root would read it. A resident root is
  replaced instead.
- **Fix.** In a resident tree the root's children relay it as all other nodes do.
- **Test.** The reproducer `scheduler/root_pause_lists_finished_rank_as_dead`.
- **Cost.** One frame, and possibly one link, per child and late report.
