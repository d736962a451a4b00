# A script that exported a scheduler's job id started no steps

**Found by** a tester: after `export PBS_JOBID=interactive`, `banyan run` was a cold launch on the script's node. It was a regression of the record of
[variable origins](../variable-origins.md), and never released.

**Cause.** Any new job id counted as a batch job that the script had submitted.

**Fix.** That also takes the same scheduler's list of hosts. Testing the descent from the daemon was rejected, because the command of `salloc` descends from it too.

**Test.** The reproducer, and `submitted_slurm_job_becomes_step` for a real job. **Cost:** none. A script that changes the id of a real allocation still counts as another job.
