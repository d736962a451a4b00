# No message names a crash during its core dump

An independent tester listed it as a lead, and a developer reproduced it. The launcher's stderr was empty 11 s after a rank's SIGSEGV.
The message came when the dump was ended.

**Cause.** The cause is printed with the job's result, which [waits for the dump](core-dump-delays-death.md).

**Open.** No fix was attempted.

**Test.** `core_dump_delays_crash_message`.

**Later.** [A redesign](../job-result.md) took up what this entry leaves open.
