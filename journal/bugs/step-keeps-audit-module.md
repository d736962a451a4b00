# A step kept its script's audit module

A tester found that `--pmix-client system` and `--mpi none` had no effect on it.

**Cause.** The daemon removed an inherited entry only when it added its own.

**Fix.** It always removes those of other launches, also the audit module in a job that 0.4.0 has stored, and the socket name.

**Test.** The reproducer `step_keeps_audit_module`, and `test_users_libraries_precede_the_hook_and_stale_entries_are_removed`.

**Cost.** None.
