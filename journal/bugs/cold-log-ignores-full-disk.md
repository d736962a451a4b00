# A cold `--log` on a full disk gave status 0

- **Found** as a lead by an independent tester. The file was empty.
- **Cause.** The root writes the file, and told nobody of a failure.
- **Fix.** It tells the launcher before the last result, which then returns 125, as for `--report`.
- **Test.** The reproducer `operator/cold_log_ignores_full_disk`.
- **Cost.** None.
