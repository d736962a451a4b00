# A dry run of an ensemble accepted a missing `--broadcast` program

- **Found** from a tester's lead. The status was 0 with `--members`, and 127 without.
- **Cause.** A member's error is deferred to its result, and a dry run has none.
- **Fix.** A dry run reports the error at once.
- **Test.** The reproducer `tree/dry_run_accepts_missing_broadcast_program`.
- **Cost.** None known.
