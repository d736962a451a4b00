# A program below `timeout` or `setsid` never got the job's signal

**Found by** a tester: the job waited for `--kill-timeout`, and no checkpoint was written.

**Cause.** Only the ranks' process groups were signalled.

**Fix.** At the job's end the daemon records the descendants in other groups. Each gets the signal when it has become an orphan, and then has
`--kill-timeout`. Signalling them at once was rejected, because a parent such as `torchrun` forwards the signal, and a second one can end a checkpoint.
A process that starts after the signal is not recorded, so a handler's writer stays unharmed.

**Test.** The reproducer, and `test_other_process_groups.py`. **Cost:** one more scan of each rank's descendants when a job is ended, and a poll every 20 ms while such a process exists.
