# A node was drained without failures in a row

- **Found** by the independent tester of resident trees. Failures and successes alternated on it.
- **Cause.** A retry's success counted for the node's current series of failures, also if its failure belonged to an earlier one.
- **Fix.** A series lists its jobs, and only those count.
- **Test.** The reproducer `tree/drain_without_failures_in_a_row`.
- **Cost.** None.
