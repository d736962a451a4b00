# Open: a hung `%t` file system delays the end of a run

- **Found** as a lead by an independent tester. With `--time-limit 2s`, the launcher returned 124 after 25 s.
- **Cause.** Probably the job waits for the daemon's blocked write. That was not traced.
- **Open.** No code was tried. The daemon would have to abandon a write that may still reach the file later.
- **Test.** `rank_files/hung_file_system_delays_time_limit.sh`, an expected failure.

With [new inodes](../output-inodes.md) an abandoned write is harmless. By reading, the 23 s are the root's end timeout (15 s), the daemon's wait for its files at the
shutdown (2 s) and the launcher's wait for the daemon's exit (6 s). Meeting the script's 12 s would discard the output behind any stall of over 5 s, which now survives. No code was tried.
