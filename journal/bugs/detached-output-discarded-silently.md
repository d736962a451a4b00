# A detached job's output was discarded without a warning

- **Found** by the independent tester of 30076478. After a stall beyond the time limit, the output file lacked lines, and `wait`, `jobs` and the log said nothing.
- **Cause.** That commit discards blocked output, but sent its warning only to an attached launcher.
- **Fix.** The root appends the warning to a detached job's reason. The retry check recognizes the time limit's reason by its prefix.
- **Test.** The reproducer `detached_output_discarded_silently`.
- **Cost.** None.
