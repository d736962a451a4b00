# A crash was reported only after its core dump

The independent tester of the core found it with a large sparse mapping: no fence error after 11 s.

**Cause.** The process's pidfd becomes readable, and its socket closes, only after the dump. No fence succeeds meanwhile.

**Fix.** Every 2 s the daemon reads `CoreDumping` in `/proc/PID/status` of each rank whose death the job would survive. The second poll that finds a
dump reports the death, with the signal from `/proc/PID/stat`. The job's result still waits for the dump. The fence failed after 4.0 s.

**Open.** A death that ends the job still waits. Reporting it early would let the job's SIGKILL truncate the dump 5 s later, and sparing the dump would
let a hung file system defeat `kill` and the time limit. Neither was built. Older kernels do not show the signal during a dump; only a current one was tested.

**Test.** `core_dump_delays_death`, which failed before. `core_dump_delays_job_end` is expected to fail.

**Cost.** One read of `/proc` per such rank every 2 s. A survivor that aborts the job can now truncate a dump that takes over 7 s.
