# The second rank to fail gave the status

- **Found** by the independent tester of the core. A relaying daemon had paused for 0.9 s.
- **Cause.** The root kept the first report to arrive.
- **Fix.** The [report of a late acknowledgement](failures-during-root-pause-are-unordered.md) carries the failure. It replaces a rank's failure or the time limit
  that the same root has recorded at least 25 ms later. Other causes [followed later](first-cause-gaps.md).
- **Test.** `queue/later_rank_failure_becomes_first_cause` in the reproducers.
- **Cost.** An ensemble may print both failures.
