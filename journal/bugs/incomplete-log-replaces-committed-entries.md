# A second failover could lose committed entries

- **Found** by a developer who checked the suspicion in [not-landed/node-join.md](../not-landed/node-join.md) that a log collector accepts a minority.
  That bug is not in this code: the node count comes from the fixed node table. The same order of frames had another effect.
- **How it showed.** Only in a unit test. A root commits 10 entries and is lost. Its successor writes its log to one node and is lost too. The third root
  receives 3 entries of that node, and then the complete logs of a majority. It adopted 3 entries.
- **Cause.** The first entry of a higher log term discarded all logs of lower terms, but their `LogEnd`s still counted for the majority. A confirmed
  submission, a result or a fence's outcome that not every node had handled could be lost.
- **Fix.** `LogCollector` keeps the entries of each term, and adopts those of the highest term for which it has a `LogEnd`.
- **Test.** `LogCollectorTest.IncompleteLogOfAHigherTermDoesNotReplaceCompleteLogs` fails without the fix.
  `EntriesOfAHigherTermDoNotReduceTheMajority` covers the original suspicion, and passed before.
- **Cost.** Until the adoption, a new root holds one log per term instead of one.
