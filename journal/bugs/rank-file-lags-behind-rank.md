# Open: a rank's file lags behind its writes

**Found by** the independent tester of the output fixes: a wrapper that copied its own `%t` file got 88 to 99% of it. This is the price of
bugs/dev-stderr-truncates-rank-file.md.

**Cause.** The daemon copies a pipe to the file after the rank's write has returned.

**Fix.** None. A write reaches the file at once only if the rank holds the file, and then `> /dev/stderr` truncates it. The pipe stays because that
erased a whole log with status 0, from a common idiom that is safe under srun and mpirun, whose files lag in the same way.

**Considered, not built.** A write lease on the file does not survive `tail -f`. A pipe for stderr alone loses the order of the streams and leaves `>
/dev/stdout`.

**Test.** `rank_file_lags_behind_rank`, expected to fail. **Cost:** none expected.
