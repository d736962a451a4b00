# A failover changed the slots of added nodes

- **Found** by a tester. Slots of 2,2,2,8,8,1 became 2,2,2,1,1,1.
- **Cause.** A host's record had one slot count, which each join overwrote.
- **Fix.** The record lists each change of the count with its first node.
- **Test.** The reproducer `scheduler/failover_changes_slots_of_added_nodes`.
- **Cost.** 8 bytes per change. A host that returns with the same count adds nothing.
