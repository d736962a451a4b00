# Behind a rejecting firewall, `stop` returned 0 while the tree ran

- **Found** by a tester.
- **Cause.** Refusals and an absent lock counted as proof, also where no lock can be seen.
- **Rejected.** To accept refusals only on a host of the tree. `stop` on a login host after the end of an allocation would then always fail.
- **Fix.** `stop` claims the store and waits for a lease, which ends a hidden tree. Without the store it needs to be on a host of the tree.
- **Test.** The reproducer `queue_store/stop_behind_firewall_leaves_tree`.
- **Cost.** `stop` of a dead tree with remote nodes takes 8.5 s longer.
