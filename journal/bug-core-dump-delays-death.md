# Open: a crash is reported only after its core dump

The independent tester of the core found it with a large sparse mapping: no fence error after 11 s.

**Cause.** The process's pidfd becomes readable, and its socket closes, only after the dump. No fence succeeds meanwhile.

**No attempt yet.** A fix must poll each rank's state, and must keep the job's SIGKILL, which follows a death by 5 s, from truncating the dump.

**Test.** `core_dump_delays_death`, expected to fail.
