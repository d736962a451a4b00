# A later exit replaced MPI_Abort's code

The independent tester of the MPI connectors found it. A rank that exited 0.15 s after the abort became the job's cause.

**Cause.** An abort is reported 250 ms late, so that a crash that provoked it comes first. Any exit in that time did too.

**Fix.** All nodes learn of the abort at once, through the root. Each notes which ranks' programs are already ending, also
behind a wrapper, and reports the abort ahead of any other exit.

**Test.** The reproducer `abort_code_lost_to_later_exit`, `test_abort_is_the_cause_and_not_a_later_exit` and, for the opposite
order, `test_crash_behind_a_wrapper_is_the_cause_and_not_a_later_abort`.

**Cost.** One report and one announcement per abort. An exit on another node before that announcement arrives still counts as
earlier.
