# An execute-only filter was killed after 1 s

**Found by** the independent tester of the guards: an empty result, status 0 and no warning.

**Cause.** EACCES on `/proc/PID/fd` read as no open files.

**Fix.** Such a process counts as a filter while it is in its rank's process group. One that has detached, as `ssh-agent` does, is killed after 1 s
with a warning.

**Test.** The reproducer `unreadable_filter_killed`. **Cost:** an unreadable background process in the group delays its job by `--filter-timeout` and
fails it.
