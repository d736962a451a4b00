# Lossy paths and firewalls delay a death beyond 10 s

The known issues listed it without a test, and a developer reproduced it. With 32 nodes, radix 2 and root pauses of 2.9 and 1.3 s, the last
survivor knew of a silent node after 8.6 s. With 90% loss between the nodes that became 10.4 s, and with outbound firewalls and reset links 10.8 s.
With one pause no run exceeded 10 s: the firewalls gave 8.7, 9.1, 9.5 and 9.9 s at 8, 16, 32 and 64 nodes.

**Cause.** Those times suggest that a link's fault is found only when the report reaches it, so each level of the tree adds 0.4 s.

**Open.** No fix was attempted.

**Test.** `path_faults_and_pauses_delay_death`.
