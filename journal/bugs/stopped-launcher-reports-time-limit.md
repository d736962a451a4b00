# A paused launcher gave 124 for a job that had succeeded

**Found by** the independent tester of output and exit statuses.

**Cause.** The launcher's own timer recorded the time limit as a cause before it had read the root's result.

**Fix.** The timer only enables the stall timeout. It is the cause only if output is then discarded, or the root is lost.

**Test.** The reproducer `stopped_launcher_reports_time_limit`. **Cost:** none expected.
