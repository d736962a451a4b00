# A job whose output could not be written was recorded as a success

The independent tester of the operator's tools found it. On a full disk, `run` gave 125, but `wait` gave 0 for 2 and 4 of 20 jobs.

**Cause.** `Submitter::accept_output` acknowledges output before the launcher has written it, so the launcher's abort races with the result.

**Open.** There was no time for an attempt.

**Test.** `write_error_is_logged_as_success`, an expected failure.

**Later.** [A redesign](../job-result.md) took up what this entry leaves open.
