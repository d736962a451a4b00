# A signal to a preparing job was dropped with status 0

- **Found** by the independent tester of resident trees. `kill --signal USR1` returned 0, and no rank got it.
- **Cause.** The root counted every run as running, but nodes have no ranks before `starting`.
- **Fix.** The root answers "not running" in that phase.
- **Test.** The reproducer `tree/signal_to_preparing_job_dropped`.
- **Cost.** None.
