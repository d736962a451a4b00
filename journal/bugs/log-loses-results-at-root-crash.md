# The event log lacked confirmed results

- **Found** by the independent tester of resident trees. After 16 root crashes the log had the ends of 4,966 of 5,000 members. The review of that
  family added that a cut-off root logged attempts that never ran.
- **Cause.** The root logged an event before its commit, confirmed the result before the write, and kept the event only in its own memory.
- **Fix.** `DecisionLog` makes each event a record of the same commit, logs it after that commit, and erases the record once the file has it. A new
  root repeats the remaining ones. Answers to clients wait for the write, for at most 0.5 s, and not at all while an earlier write is overdue.
  Detached jobs get `job_submitted`.
- **Test.** The reproducer `tree/log_loses_results_at_root_crash`, `test_job_records.py`, and the `admission` simulation, which checks the log at each
  confirmation and has two planted bugs for it.
- **Cost.** Two or three more record updates per job, and one write of the log before each result.
