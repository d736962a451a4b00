# Repeated root losses ended a healthy tree

**Found by** the independent tester of recorded histories, who froze each root as soon as it had recovered the jobs. After eight roots all leases expired.

**Cause and fix** are those of [the answered pauses](answered-pauses-end-tree.md): the recovery took less than the batch delays before the first lease.
A new root also sends one more immediate heartbeat, because its second one shows only a quorum's answers.

**Test.** Reproducer: `root_losses_end_tree`; the unit test of the answered pauses covers the shared rule. **Cost:** one heartbeat per election.

**Still open.** Roots that are each lost within three round trips of their election, for 8 s, renew no lease.
