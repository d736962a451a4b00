# Two jobs of one tree got the same exclusive GPU

A tester found it. Two Slurm jobs had submitted them to a tree outside Slurm.

**Cause.** The reservation's name had the submitter's `SLURM_JOB_ID`.

**Fix.** A GPU is reserved by its UUID or PCI address. Only one that the daemon cannot identify has a scope, which is the daemon's
own batch job.

**Test.** The reproducer `submitters_slurm_job_splits_gpu_reservations`.

**Cost.** See [launches-share-exclusive-gpu.md](launches-share-exclusive-gpu.md).
