# Commands misread a tree of another release

- **Found** by the independent tester of resident trees. `status` said "no jobs" while jobs ran, and `jobs` reconnected for ever
  (`upgrade_jobs_hangs`).
- **Cause.** Only `run` compared versions.
- **Fix.** `TreeClient` compares them for every command. The status socket starts with the root's version, and sends the status only to a client of
  that version. For the released commands, which do not compare, the root closes the link at the first request. Those commands then reconnect for
  ever, so for the next 60 s it answers no hello without a version, and they fail with 125.
- **Test.** `test_other_version.py`, with a second executable that differs only in its version. The runbook was run by hand in both directions against
  0.1.0 and 0.2.0.
- **Cost.** `status`, `wait`, `kill` and `stop` need the tree's release too.
