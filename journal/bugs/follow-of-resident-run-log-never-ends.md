# `log --follow FILE` never returned for the log of a run on a resident tree

A tester found it.

**Cause.** The follower returned only at `tree_stopped`, which such a file does not have.

**Fix.** The launcher marks the file's last event with `is_last`. A first attempt appended an event `run_finished`, which broke
`run_log_loses_events` and would break scripts that take the last line for the result.

**Test.** The reproducer `follow_of_resident_run_log_never_ends`.

**Cost.** One optional field. A file without a last event had [a later fix](follow-outlives-killed-cold-root.md).
