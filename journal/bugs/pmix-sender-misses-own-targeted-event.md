# A sender's later handler missed a PMIx event that named it as a target

**Found by** the independent tester of the new event delivery, with OpenPMIx 5.0.8. The library's delivery had the same fault.

**Cause.** The source of an event with `PMIX_RANGE_CUSTOM` counted as notified, even without a handler.

**Fix.** For an application's code, the source is a target like any other. For the library's codes it still counts as notified, so that a group's
leader does not get its own invitation later.

**Test.** The reproducer `pmix_sender_misses_own_targeted_event`. **Cost:** none.
