# An ensemble's status was that of the first member to finish

**Found by** the independent tester of output and exit statuses: 7 instead of 3, and the first message 4 s late.

**Cause.** The launcher learned of a failure only from the member's result, after its last rank.

**Fix.** The root sends `JobFailed` at a running job's first cause, unless a retry may follow. The launcher takes the order and the message from it,
and the status from the result. A member that fails in its launch, or whose frame is lost with a root, counts from its result.

**Test.** The reproducer `ensemble_status_not_first_failure`. **Cost:** one frame per failed job.
