# A replaced root answered clients

- **Found** by the independent tester of resident trees. During an outage `wait` called a confirmed job unknown, and `jobs` omitted it.
- **Cause.** `run_after_commit` passes at once on an idle root, even a replaced one.
- **Fix.** `run_after_quorum` commits an empty log entry first. It precedes unknown-job answers, job lists, refusals and `RequestsCommitted`.
- **Test.** The reproducer `tree/replaced_root_answers_clients`.
- **Cost.** One commit per such answer. Without a quorum the command waits.
