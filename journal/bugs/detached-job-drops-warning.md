# A detached job's warnings are dropped

The independent tester of the operator's tools found it. A killed background writer left an incomplete file, with status 0 and no warning.

**Cause.** `ClientService::route_job_frame` drops a warning that has no session.

**Open.** There was no time for an attempt.

**Test.** `detached_job_drops_warning`, an expected failure.

**Later.** [A redesign](../job-result.md) took up what this entry leaves open.
