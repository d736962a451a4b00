# A stream never ends after the death of a node without puts

A lead from the independent tester of fences. Test: `StreamTest.StreamEndsAfterTheDeathOfANodeThatHasPutNothing`.

Completion waited for the dead node's empty contribution, so the stream kept one of the 32 slots, and the report lacked `fence_N_replicated`.
It now waits only for the owners of blocks.

Another lead was no bug: a relay without room ignores a pull, but the requester bypasses it after the timeout of a silent node.

**Cost.** None expected.
