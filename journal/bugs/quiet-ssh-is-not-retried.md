# With `ssh -q`, a dropped connection was not retried

The independent tester of launches found it: the launch failed at once, without a cause.

**Cause.** A drop was recognized only by ssh's message.

**Fix.** After a silent status 255 within 1 s, ssh runs once more with `-v`, which undoes `-q` as `-oLogLevel` cannot. Its message then decides, and reaches the user.

The first attempt retried every such failure ten times. The independent tester of this fix showed that this repeated refused logins, and failed healthy members.
The mock ssh of `test_refusal_counts_the_hosts_that_were_not_attempted` now prints its refusal; that tester asked for a separate test of a silent one.

**Test.** The reproducer, `quiet_ssh_repeats_refused_logins` and `test_silent_refusal_is_repeated_only_once`.

**Cost.** With `-q`, a refused login is tried twice.
