# Open: a hung `%t` file system delays the end of a run

- **Found** as a lead by an independent tester. With `--time-limit 2s`, the launcher returned 124 after 25 s.
- **Cause.** Probably the job waits for the daemon's blocked write. That was not traced.
- **Open.** No code was tried. The daemon would have to abandon a write that may still reach the file later.
- **Test.** `rank_files/hung_file_system_delays_time_limit.sh`, an expected failure.
