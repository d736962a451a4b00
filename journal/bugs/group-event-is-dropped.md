# A PMIx event for a group reached nobody

**Found by** the independent tester of the clients and connectors: `PMIx_Notify_event` succeeded with a group's name in its custom range.

**Cause.** Servers and clients compare the targets with their names in the job.

**Fix.** The sender's server replaces each group by its members.

**Test.** The reproducer `group_event_is_dropped`, with OpenPMIx 4.2 and 5.0.
