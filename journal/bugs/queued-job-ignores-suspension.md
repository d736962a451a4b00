# Open: a queued job runs while its launcher is suspended

- **Found** as a lead by an independent tester. The job started and finished after Ctrl-Z.
- **Cause.** Suspension is a `SIGSTOP` to the ranks, which the root drops for a job that is not running.
- **Open.** No code was tried. It would have to be state of the submission that survives a failover, and later jobs would have to pass the suspended one.
- **Test.** `queue/queued_job_ignores_suspension.sh`, an expected failure.

**Fixed later:** see [signal-state.md](../signal-state.md).
