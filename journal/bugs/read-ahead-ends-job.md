# Read-ahead of lost values ended the job

A tester found it. Every get succeeded, and the job still ended with 125.

**Cause.** The selection of a source reported the loss, for any request.

**Fix.** Only `check_awaited_ranks` reports it, for ranks that a local reader waits for. Pulls that may never end leave the puller's window.

**Test.** The reproducer `read_ahead_ends_job`, and `OnlyAGetOfALostValueEndsTheJob`.

**Cost.** A get of a lost value always waits 8 s before the job ends.
