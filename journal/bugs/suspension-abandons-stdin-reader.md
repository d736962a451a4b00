# A suspension made a lagging rank lose its stdin

**Found by** a tester: status 125 after a Ctrl-Z of 8 s with `--stdin all`.

**Cause.** The 10 s ran during the suspension, and the rank's state was read only at their end.

**Fix.** The time is counted in polls of 250 ms, without those in which the rank is stopped.

**Test.** The reproducer. **Cost:** those polls, while a rank lags by 16 MiB.
