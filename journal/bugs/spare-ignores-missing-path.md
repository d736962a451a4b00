# A spare did not replace a host without the file system

The independent tester of launches found it: in an ensemble with `{member}` directories, and in any coupled job, the job failed while the spare stayed unused.

**Cause.** Daemons checked only the paths that all members and programs have in common, which was none.

**Fix.** Each host checks the paths of the programs that it runs, and a spare those that all share. Requiring all programs' paths on spares, as the first attempt did, made them useless beside a program that only its own host has (`spare_needs_unrelated_program`). Paths that differ between members are reduced to their common ancestor, because a member's mistyped directory would otherwise use up the spares and fail the members that share its hosts.

**Test.** The reproducer.

**Cost.** In a coupled job with spares, a ticket grows by 8 bytes per host.
