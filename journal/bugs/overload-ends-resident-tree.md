# The first job ended a crowded resident tree

**Found by** the independent tester of recorded histories, with 400 nodes on 2 CPUs and no fault.

**Cause, fix, test and cost** are those of [the candidate storm](pause-starts-candidate-storm.md). Reproducer: `overload_ends_resident_tree`.

On the machine of the fix, the bug needed 600 nodes on 2 CPUs: 1 of 2 trees ended, with about 180 candidates. With the fix 6 of 6 survived, with up to 6 each.

**Fixed later** by [bounding the search](../mass-failure.md). At that density the root itself did not run for up to 3.2 s, so overload can still start candidates. Such a run opened 18,494 connections,
against 4,700 in a cold launch; their sources were not measured.
