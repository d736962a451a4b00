# A destructed group kept an ended job's values

A tester found that a server that forms a group with each client reached `--store-limit`.

**Cause.** Construction and destruction also counted as plain fences, which keep values until the job ends.

**Fix.** They count only for the group, and so does a fence among a group's ranks while the group exists.

**Test.** The reproducer `destructed_group_keeps_values`.

**Cost.** After the destruction, an ended member's values can no longer be read, as the manual says.
