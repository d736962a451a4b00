# An outage of the queue store used up a job's attempt time limit

- **Found** by a new test of the fix that makes starts wait for the store. The job had status 124 without having run.
- **Cause.** The nodes count that limit from the preparation.
- **Fix.** A run that has waited through a failure of all writers, or for 30 s, is replaced by a new one, at the limit or when the store works again.
- **Test.** `test_start_waits_for_the_store_beyond_a_timeout`, and a tester's reproducer `queue_store/store_failure_expires_attempt_limit`.
- **Limit.** A stall of up to 30 s still shortens the attempt. With a lower threshold, no such job would ever start on a disk that slow. [One invariant](../withheld-starts.md) has since replaced this fix and its limit.
