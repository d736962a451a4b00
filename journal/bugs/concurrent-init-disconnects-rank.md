# Two concurrent calls of banyan_init both lost the daemon

A tester found it with two forked workers, in 11 of 60 runs.

**Cause.** The claim read and then set `O_NONBLOCK`, so both processes sent `Initialize`.

**Fix.** A record lock on the socket excludes the other process. `flock` would not, because both share the open file.

**Test.** The reproducer `concurrent_init_disconnects_rank`, which starts 300 such pairs.

**Cost.** One system call.
