# A root could be killed before it had logged the loss of its quorum

- **Found** by the review of changed tests: `test_log_has_the_causes_of_a_dead_tree` had stopped asserting that event.
- **Cause.** The root logged 0.8 s before the end of its lease. Its host's lease ends at least 0.7 s earlier, and that watchdog kills the root too.
- **Fix.** The root logs 2.4 s before the end.
- **Test.** That test requires the root's event again, and before its host's. It failed in 3 of 3 runs without the fix. The event is
  `lease_expiring`, not the original `fenced_out`, since a hosted root does not live until its own deadline.
- **Cost.** A root that regains its quorum after 5.6 s, instead of 7.2 s, has logged a warning and carries on.
