# A wrapped program of an ended job got 1 s, and no warning

**Found by** the independent tester of output and exit statuses; the review of the known bugs added two more lost warnings.

**Cause.** Once the wrapper had died, the program was an ordinary leftover. The warning was dropped after any termination signal, even a forwarded
SIGHUP, and whenever a filter remained.

**Fix.** `RankHost::end_ranks` marks the process groups that get the job's last signal; their members have until the SIGKILL. Each killed orphan that
can write is named, whatever else happened.

**Changed tests.** `test_node_fault_leaves_no_process` and the case `idle_writer` of `test_filters_finish_after_their_ranks` asserted that no warning
names a killed process that holds a rank's pipe, against the manual. They now require that warning, and the first also the exact cause. Faults, timing
and the check for strays are unchanged.

**Test.** The reproducer; `test_wrapped_program_of_an_ended_job_has_until_sigkill` and the two `test_background_writer_*`. **Cost:** an ended job
takes 5 s instead of 1 s if a background process ignores the signal, as a shell's `&` does with SIGINT.
