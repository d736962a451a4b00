# Configless Slurm's KillWait and TaskProlog were ignored

A reader of Slurm's documents found it.

**Cause.** The launcher did not know `/run/slurm/conf/slurm.conf`.

**Fix.** It reads that file if `SLURM_CONF` is unset and `/etc/slurm/slurm.conf` is missing.

**Test.** The reproducer `configless_slurm_ignores_kill_wait`.

**Cost.** None.
