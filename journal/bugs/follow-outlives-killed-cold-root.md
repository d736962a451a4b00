# `log --follow` never ended without a last event

- **Found** by a developer, in the code. It ran on for the log of a killed cold launch, for the empty log of a run whose tree had ended, and for that of a failed launch.
- **Cause.** `follow_file` ends only at a last event, and does not check whether a writer exists.
- **Open.** No fix was tried. A usage error does not show it, because that leaves the log unchanged.
- **Test.** The reproducers `event_log/follow_outlives_killed_cold_root`, `event_log/follow_of_refused_run_never_ends` and `event_log/follow_of_failed_launch_never_ends`.
