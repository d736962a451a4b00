# A cold retry does not use hosts that had no rank

- **Found** by the independent tester of the operator's tools. `--hosts a,b,c -n 1 --retries 2` ran all attempts on a.
- **Cause.** Nodes without a rank are not started, and retries use other nodes "if the tree has enough", both as documented. The option's summary said "if there are any".
- **Only the summary was corrected.** Starting those hosts would let one that is down fail a launch that does not need it. A resident tree uses them.
- **Test.** `cold_retry_ignores_unused_hosts`, expected to fail: a corrected summary is no fix.
