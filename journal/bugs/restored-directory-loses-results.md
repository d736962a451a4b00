# A successor root lost results after the directory was restored and renamed

- **Found by** an independent tester.
- **Symptom.** The tree's directory was replaced by its copy, the copy was renamed, and the root crashed. After `stop`, a confirmed job had no result.
- **Cause.** Only the root follows a replacement. A daemon keeps the deleted directory's descriptor and passes it to the successor, whose writes fail.
- **Fix.** `stop` [saves the root's unwritten events](stop-with-unwritable-log-loses-results.md) beside the tree file.
- **Test.** `tests/reproducers/event_log/restored_directory_loses_results.sh`.
- **Open.** Until `stop` the successor has those events only in memory (`restored_directory_blocks_successor_log.sh`). By reading, it writes
  to the original directory if that was kept. The daemons would have to reopen the directory between the replacement and the
  rename, on an order from the root.

**Attempt, not landed.** `ClientHello` named the directory of the client's tree file, and a root whose directory was removed moved its log there.
The script passed once. It changes the protocol and misses the case of a kept original; there was no time to test it further.

**Later.** [A redesign](../confirmed-events.md) took up what this entry leaves open.
