# Fault tests miss their deadlines under sanitizers in a full run

In one CI run, eight tests of root losses and outages failed under ASan or TSan; its logs are lost. In another,
`test_two_roots_freeze_during_one_detection` took 10.4 s under TSan.

**Cause.** Three builds ran 18 to 22 scenarios at once, with 100 to 300 runnable processes on 32 cores. The bound assumes exchanges of 25 ms; in
that run the test itself needed 0.18 s to stop the root. On idle cores the same test detects the death in 3.8 to 4.0 s, as release 0.2.0 does (three runs each). With five
scenarios on four cores, both releases fail many of the outage tests under TSan. The fault stage alone passed on the code of the first run.

**Failed attempt.** Four workers per sanitizer build instead of six.

**Fix.** With sanitizers these tests run one at a time on their build's own cores. Their limits, timing, loads and seeds are unchanged, and the
release build still runs them under load. No independent tester has checked this change.

**Cost.** About two minutes of CI.
