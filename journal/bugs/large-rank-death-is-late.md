# A large rank's death was reported only after its memory was freed

- **Found** by the independent tester of the core. With 4 GiB on an oversubscribed CPU, a fence failed 22 to 30 s after `SIGKILL`.
- **Cause.** A pidfd becomes readable only after the kernel has released the address space.
- **Fix.** The poll for core dumps also reports a rank that has no address space, only exiting threads and a non-zero wait status.
  The fence now fails after 3.9 s.
- **Remains.** A rank's exit with 0 before finalization still waits, since `/proc` also shows 0 for a status that it hides.
- **Test.** The reproducer `large_rank_death_is_late`. It uses one CPU, and is skipped below 12 GiB of available memory.
- **Cost.** An early `out of memory` report lacks the peak.

The independent tester of the core measured the remainder: 19 s with status 0, against 4.1 s with status 1 (`large_rank_zero_exit_is_late`, an expected failure).
