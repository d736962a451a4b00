# A daemon without memory could exit without reporting it

`test_daemon_without_memory_ends_the_job` timed out in CI, and in about one of seven runs on two CPUs.

**Cause.** After the first `std::bad_alloc` the event loop runs on to send the cause to the root. A second one, from a handler that was already queued, ended the daemon first. The node was then an ordinary loss, which the job's survivors outlive.

**Fix.** For the 0.5 s of that delivery, further exceptions do not end the loop. The cause was still lost in 1 of 261 runs, probably because the report's own handler failed.

**Test.** That test. The race has no deterministic test.

**Cost.** None.
