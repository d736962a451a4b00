# A blocked write of the event log hung `run --tree --log` and `log`

**Found by** the independent tester of the operator's tools.

**Symptom.** With the tree's file system frozen, both commands ran until the thaw, `run` despite its time limit and SIGTERM.

**Cause.** `fetch_root_log` bounded only the search for the root. The root answers from its writer thread, which was blocked, and still sent heartbeats.

**Fix.** The timeout of 5 s also applies to each part of the answer. `log` and `wait` then print a message and use the file.
`run --log` reports a failure, as a cold run does, because the file lacks the job's events.

**Cost.** A signal or the time limit can still wait for that timeout.

**Test.** `tests/reproducers/event_log/log_stall_hangs_run.sh`.
