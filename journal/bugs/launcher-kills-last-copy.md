# The launcher killed a paused backup whose values' holders were silent

- **Found** by a tester, in the first fix of [the frozen backup](frozen-backup-is-not-replaced.md). The backup paused for 13 s, and all holders of a value froze 5.5 s into that.
- **Cause.** The report that prevents the kill counted only declared deaths, which follow a freeze by 4.6 s.
- **Fix.** The root adds its numbers of suspected and dead nodes to each report. If those could include all holders of a value, a suspicion or a new death defers the kill until every job can have reported.
- **What remains.** Holders that fail between about 0.4 s before the kill and the end of the new upload take their values with them, which the old backup would have served if it had resumed.
  Only a second backup beside the first avoids that. It needs a second address, and was not built.
- **Test.** The reproducer `launcher_kills_last_copy`.
- **Cost.** In a tree with 16 dead or suspected nodes, a frozen backup is replaced up to 11 s after the last suspicion or death.
