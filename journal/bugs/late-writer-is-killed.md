# Open: a late writer and an idle process look alike

**Found by** the review of the project's records (items 3 and 22); both now have reproducers.

**Cause.** After the ranks' exit, `(sleep 2; echo done) >result &` and a monitor that sleeps for ever have the same state and open files, and so have
a filter that has closed its stdin and an idle process started with `<&-`. Which one will write or exit is the halting problem. Any bounded wait kills
some writer, and any rule that fails the job for a killed process fails some harmless job.

**Fix.** None for the classification. The loss is no longer silent in any case: see bugs/wrapped-program-killed-silently.md.

**Considered, not built.** Waiting while a process uses CPU time or writes: the reproducer's writer does neither for 2 s, and a monitor does both for
ever.

**Test.** `late_writer_is_killed` and `idle_process_counts_as_filter`, both expected to fail. **Cost:** none expected.
