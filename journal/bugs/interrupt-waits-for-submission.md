# Members kept starting after Ctrl-C

- **Found** by the independent tester of the job queue: 795 of 16,000 members started within 4.8 s after SIGTERM. No release had it.
- **Cause, fix and cost** are those of the third row in [the throttle's entry](throttle-delays-single-jobs.md).
- **Test.** The reproducer `operator/interrupt_waits_for_submission`; the last member starts 0.1 s after the signal.
