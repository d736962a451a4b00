# A failed `wait --report` left an earlier report

- **Found** by the independent tester of the operator's commands. The file said `exit_status` 0.
- **Cause.** The file was truncated only with a result, which tells whether it is one of the job's output files.
- **Fix.** A file that holds a report is truncated before the tree is contacted.
- **Test.** The reproducer `operator/wait_keeps_stale_report`.
- **Cost.** None.
