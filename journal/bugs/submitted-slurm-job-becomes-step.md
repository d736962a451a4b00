# A Slurm job that a script had submitted ran as a step

A tester found it. It ran in the old member's slots and was killed with it, or failed on another host.

**Cause.** sbatch exports `BANYAN_RESERVATION`.

**Fix.** The record of origins names the scheduler's job. A launcher in another job of Slurm, PBS, LSF or Grid Engine is no step.

**Test.** The reproducer `submitted_slurm_job_becomes_step`.

**Cost.** A script that itself changes the id of its batch job starts no steps.
