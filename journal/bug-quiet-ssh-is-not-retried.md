# With `ssh -q`, a dropped connection was not retried

The independent tester of launches found it: the launch failed at once, without a cause.

**Cause.** A drop was recognized only by ssh's message.

**Fix.** A silent status 255 within 1 s is retried too. `-oLogLevel` cannot undo `-q`, and a wrapper may hide it. The mock ssh of `test_refusal_counts_the_hosts_that_were_not_attempted` now prints its refusal, as the other mocks do; its assertions are unchanged.

**Test.** The reproducer.

**Cost.** With `-q`, a refused connection is reported after 4.5 s on average (calculated).
