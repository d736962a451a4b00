# An interrupted search left the previous report

- **Found** by the independent tester of the operator's tools. After SIGTERM it still had `exit_status` 0.
- **Cause.** Only an exception replaced the result files before the launch.
- **Fix.** With such a file, a termination signal before the launch is deferred and becomes that exception.
- **Test.** `queue/root_search_keeps_stale_report` in the reproducers.
- **Cost.** A first signal waits for the checksums of `--broadcast`.
