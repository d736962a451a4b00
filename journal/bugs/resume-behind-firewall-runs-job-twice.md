# Behind a rejecting firewall, a job ran in two trees

- **Found** by a tester. Both attempts wrote one file for over 1 s.
- **Cause.** The resume waited for the leases before it added its generation.
- **Fix.** It first adds a generation that repeats the old tree file. Release 0.4.0 reads that too. A write succeeds only if no claim exists after its sync.
- **Test.** The reproducer `queue_store/resume_behind_firewall_runs_job_twice`.
- **Cost.** Such a resume uses two generations.
