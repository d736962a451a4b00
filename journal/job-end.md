# Background writers and the kill timeout

## Background writers

**Problem.** `(sleep 2; echo done) >result &` was killed 1 s after its rank, with status 0, unless `/proc` made it look like a filter. srun, mpirun and Hydra keep that result.

**Rule.** A job waits while a rank's stdout or stderr has a writer, which `poll` on the daemon's end tells exactly. At `--filter-timeout` the job fails with 125, because
status 0 would hide the loss. The holders are killed first, so that `exec > >(gzip); sleep 600 &` still leaves a complete file. `--output none` now has pipes too.

**Kept.** The first version also dropped the wait for filters that hold neither stream. That truncated `model > >(filter >result 2>&1)`, which the manual promises
and `unreadable_filter_killed` requires. Signals need the same classification anyway, so the wait stays. The limit of 1 MiB on late output is gone.

**Changed tests.** Those that expected a holder to be killed after 1 s with status 0 now either expect 125 at a short `--filter-timeout`, or redirect the process's streams and keep their assertion.

## Kill timeout

**Problem.** `SIGKILL` always followed after 5 s and silently cut off checkpoints that mpirun (`odls_base_sigkill_timeout`) and srun (`KillWait`) let finish.

- The root puts the timeout into `EndJob`, and limits it to 5 s for a failed launch, which promises no rank after 30 s. Leases do not depend on it.
- `KillWait` is read from `slurm.conf`. `scontrol show config` would add a request to the controller, and its stalls, to every launch.
- The first version reported the `SIGKILL` as a warning. It is now part of the job's one message, which the event log keeps too.
