# Failed fences across jobs stayed pending

A tester of the connectors found it. After 1,024 the job was ended.

**Cause.** The entry in the caller's own job waited for ranks that failed without entering.

**Fix.** The announced end of a member also fails that fence. Letting late callers enter it was rejected: a rank that knows of the death need not call.

**Test.** The reproducer `failed_connections_stay_pending`, and `FailedFenceLeavesNoEntryIfAnotherMemberNeverCalls`.
