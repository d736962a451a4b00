# A blocked FIFO kept the launcher from handling signals

**Found by** the independent tester of output and exit statuses.

**Cause.** The event loop wrote the FIFO, and polled only for termination signals meanwhile.

**Fix.** The thread that writes stdout and stderr also writes FIFOs and terminals, with the same backpressure and stall timeout. The second signal
watcher is gone.

**Test.** The reproducer `blocked_fifo_ignores_signals`. **Cost:** none expected.
