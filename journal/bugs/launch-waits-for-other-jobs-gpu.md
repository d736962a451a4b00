# A launch in a PBS or LSF job waited for another job's GPU

A tester found it. Each job's cgroup numbered its GPU 0.

**Cause.** Reservations were by index, and separate only for Slurm's jobs.

**Fix.** As in [launches-share-exclusive-gpu.md](launches-share-exclusive-gpu.md).

**Test.** The reproducer `launch_waits_for_other_jobs_gpu`.

**Cost.** Likewise.
