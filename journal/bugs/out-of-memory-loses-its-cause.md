# A daemon without memory could exit without reporting it

`test_daemon_without_memory_ends_the_job` timed out in CI, and in about one of seven runs on two CPUs.

**Cause.** After the first `std::bad_alloc` the event loop runs on to send the cause to the root. Handlers that were already queued used up the heap's
reserve before the report was written. The node was then an ordinary loss, which the job's survivors outlive.

**First attempt.** For the 0.5 s of that delivery, further exceptions do not end the loop. The cause was still lost in 1 of 261 runs. An instrumented
build lost it in 2 of 600 under load: each time the report was queued, and then two TLS reads failed, which closes their links.

**Fix.** The daemon writes the report to its parent's link before it runs another handler.

**Test.** That test passed 600 of 600 runs, three at a time on two CPUs, which at the earlier rate is weak evidence. `FlushNeedsNoEventLoop` covers the
write. The race has no deterministic test.

**Open,** from reading the code: the first failure can be in that link itself or on the monitor thread, or the parent may be reached only through a relay.
The reproducer `guards/out_of_memory_loses_its_cause` shows a further case deterministically: the network is down for the 0.5 s of the delivery.
Waiting longer would run a daemon with half-updated state, and was not tried.

**Cost.** None.

**Later.** The daemon also logs the cause as `fenced_out`, if it has an event log and the memory for that. The job's message still lacks it:
only a process that outlives the outage could deliver it, and the watchdog has no link.
