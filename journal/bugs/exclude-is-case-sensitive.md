# Ranks ran on an excluded host

The independent tester of launches found it: `--exclude n2` did not exclude `N2`.

**Cause.** Host names were compared as bytes, also when a list's entries were merged.

**Fix.** Both compare without letter case, and a program's hosts take the spelling of the job's or the allocation's (`program_hosts_are_case_sensitive`, found by the independent tester of this fix). Excluding one name of the launch host excludes its loopback addresses too.

**Test.** The reproducer.

**Cost.** None.
