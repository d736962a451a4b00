# A failover lost `BANYAN_RETRY_COUNT`

- **Found** by the independent tester of resident trees. Attempts that were being prepared at a root crash ran without it.
- **Cause.** The new root rebuilt the environment without the variable.
- **Fix.** Both roots use `make_run_environment`.
- **Test.** The reproducer `tree/retry_count_lost_at_failover`.
- **Cost.** None.
