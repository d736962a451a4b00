# A nested job saw the outer `BANYAN_RETRY_COUNT`

- **Found** by the independent tester of resident trees. Every attempt of the inner job read 0.
- **Cause.** The variable was appended after the inherited one.
- **Fix.** `make_run_environment` removes the inherited value.
- **Test.** The reproducer `tree/inherited_retry_count_wins`.
- **Cost.** A job without `--retries` never has the variable.
