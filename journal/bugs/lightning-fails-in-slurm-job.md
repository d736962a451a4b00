# PyTorch Lightning refused to start in a Slurm job

A tester found it. It requires `SLURM_NTASKS_PER_NODE` beside `SLURM_NTASKS`.

**Cause.** The daemon only kept or removed that variable.

**Fix.** It gives the true value if the variable was inherited, with `--framework torch`, and with `srun.banyan
--ntasks-per-node`. Setting it always was rejected: sbatch would pass it to every job that a rank submits.

**Test.** The reproducer `lightning_fails_in_slurm_job`.

**Cost.** None.
