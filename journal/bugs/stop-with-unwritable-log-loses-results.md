# `stop` discarded the results that the root could not write

- **Found by** the developer who fixed `stop` during a stall of the log.
- **Symptom.** With an unwritable log, `wait` confirmed a result and `stop` returned 0 without a message. The result was gone.
- **Cause.** The root ignored the failure of its last write, and exited with the only copy.
- **Fix.** The root sends those lines to `stop` and awaits a receipt, once before it stops the daemons, which may relay the link, and once before
  it exits. `stop` appends the lines that the log lacks, or else prints them to stderr.
- **Cost.** A new frame, `LogReceipt`. Only while writes fail: a second copy of the unwritten lines in the root, and up to twice 5 s for a paused `stop`.
- **Limit,** by reading: the lines are lost if `stop` is killed or cut off before it has saved them.
- **Tests.** `stop_with_unwritable_log_loses_results.sh`, `relayed_stop_discards_unwritten_results.py`.
