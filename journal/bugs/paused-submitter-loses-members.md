# A paused submitter lost members

- **Found** by the independent tester of the operator's tools. While the reader of the ids paused, 33,000 other jobs finished. The status was 0, and 2,048 of 4,096 members ran.
- **Cause.** A submission whose members so far had finished could be erased from the history. The root ignored its other members, and confirmed them.
- **Fix.** Neither limit of the history erases a submission whose connected submitter has more jobs. One that reconnects too late is refused, as before.
- **Test.** The reproducer `queue/paused_submitter_loses_members`.

**Cost.** The history can exceed its limits by those submissions.
