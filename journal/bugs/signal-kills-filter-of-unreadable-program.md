# A signal killed the filter if it or its model was execute-only

**Found by** the independent tester of the clients: without root, the time limit lost the whole log of `model > >(gzip > log.gz)`.

**Cause.** Both ends of the pipe had to be visible in `/proc/PID/fd`.

**Fix.** The missing end of an anonymous pipe that is not the daemon's is inferred. Its writer is the reader's unreadable parent. Its reader is the
writer's unreadable child, if that is the first unreadable process below the rank.

**Limit.** If the model and its filter are both unreadable and no shell holds the pipe, no end is visible, and the filter gets the signal.
`exec > >(gzip > log.gz)` in the script works then.

**Test.** The reproducer `signal_kills_filter_of_unreadable_program`. **Cost:** a readable program below an unreadable wrapper counts as a filter if
its stdin is a pipe without a visible writer.
