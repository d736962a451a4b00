# Inherited placement variables were ignored

The independent tester of launches found it: in coupled jobs, and beside any `--map-by`.

**Cause.** Programs copied the job's distribution before the variables were read, and precedence went by option name.

**Fix.** The distribution is copied afterwards. `--map-by` overrides only the counts and the order that its value sets.

**Test.** The reproducer.

**Cost.** None.
