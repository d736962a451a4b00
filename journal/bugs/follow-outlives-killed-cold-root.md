# `log --follow` never ended without a last event

- **Found** by a developer, in the code. It ran on for the log of a killed cold launch, for the empty log of a run whose tree had ended, and for that of a failed launch.
- **Cause.** `follow_file` ends only at a last event, and does not check whether a writer exists.
- **Fix.** The launcher and a cold root hold a read lock on the file, and the follower ends 2 s after the last lock and event. It does so only where a lock would be visible:
  the file system has locks, and the first event is from this host or the follower has seen the lock. A resident tree's log is followed while its tree file exists.
- **Rejected.** A last event on every path of failure. A killed process writes none.
- **Limit.** A follower that starts on another host after the writer was killed still waits. Without locks between hosts, one that follows the still empty file of another host's run on a resident tree ends early.
- **Test.** The reproducers `event_log/follow_outlives_killed_cold_root`, `event_log/follow_of_refused_run_never_ends` and `event_log/follow_of_failed_launch_never_ends`. `test_follow_continues_while_a_file_may_have_a_writer` has the opposite cases.
