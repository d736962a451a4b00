# A rerun kept its children's retry files

A tester of the connectors found it. `out.0.retry1.child1` had the old text.

**Cause.** The search put `.retryN` after the child's suffix.

**Fix.** It puts it before.

**Test.** The reproducer `rerun_keeps_retry_files_of_children`.
