# A member's gets fill its gateway's store

- **Found** by a tester, in the first version of [the table on the gateway](../read-patterns.md). With `stream` and a limit of 1.2 tables, 100 gets of
  one rank made the next fence fail.
- **Cause.** The gateway pulled the whole table for its member. Nothing can be evicted, and only a gateway needs space for the next fence's copies.
- **Fix.** A gateway pulls for its group only while the reserved tables leave half of the limit. Otherwise the member pulls from the holders itself.
- **Attempts.** That rule alone: the tester then failed a larger second table, whose copies `stream` admits up to the whole limit. So it also needs `auto`.
- **Test.** `store/gateway_pull_fails_larger_fence` and `store/gateway_pull_fails_later_fence`. A reader on the gateway itself still has that effect, as in 0.4.0: the expected failure
  `store/own_pull_fails_later_fence`.
- **Cost.** Chains in a store that is over half full are as slow as before.
