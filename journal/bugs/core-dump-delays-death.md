# A crash was reported only after its core dump

The independent tester of the core found it with a large sparse mapping: no fence error after 11 s.

**Cause.** The process's pidfd becomes readable, and its socket closes, only after the dump. No fence succeeds meanwhile.

**Fix.** Every 2 s the daemon reads `CoreDumping` in each rank's `/proc/PID/status`. The second poll that finds a dump reports the death, with the
signal from `/proc/PID/stat`. The fence failed after 4.0 s. The job's signals spare that process, and the root waits while nodes report dumps, unless
the user or the time limit has ended the job.

**Failed attempt.** The first version reported only deaths that the job survives, and spared nothing. The independent tester of that fix showed that a
survivor's `banyan_abort` then truncated the dump. The next tester found that the second version spared the rank's whole process group, and delayed a requested end to 15 s
(`dumping_rank_child_misses_signal`, `core_dump_delays_kill`). The root now sends SIGKILL 5 s after a request.

**Remains.** A program [below a wrapper](wrapper-delays-crash.md) is not polled. Kernels before 5.17 should hide the signal during a dump; only a current one was tested.
The request to end a job is not replicated. In one run with a root crash 1 s after `kill`, the dump still ended in time, presumably because `kill` repeats its request.

**Tests.** `core_dump_delays_death`, `core_dump_delays_job_end` and `survivor_abort_truncates_core`, which each failed before their fix. The first now
ends the dump itself after any outcome. `core_dump_outlasts_time_limit` guards the wait.

**Cost.** One read of `/proc` per rank every 2 s. A failed job waits for all dumps.
