# A command that was forked during the signal missed it beside a handler

**Found by** the first fix of this race, which repeated the signal only in groups without any handler or filter.

**Cause.** An orphan's former parent is unknown, so the child of a dying shell looked like a handler's checkpoint writer.

**Fix.** Each recipient that will die of the signal gets a soft `RLIMIT_RSS` as a tag, which its children inherit. Exactly the tagged orphans get the signal again.
A signal to every process in the middle of the grace period was rejected: it kills a checkpoint writer that needs longer.

**Test.** The reproducer, and `test_fork_during_signal.py` for the writers. **Cost:** two `prlimit` calls per process of a job that is ended.
