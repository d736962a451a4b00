# `stop` returned while daemons still ran

- **Found** as a lead by an independent tester, on lossy links, and reproduced by dropping one node's packets.
- **Cause.** Each process waits 1 s for its children, and the root then confirmed the stop as if all had answered. The jobs had ended, but a daemon
  that missed the order ran until the end of its lease.
- **Fix.** The timeout is reported up the tree, and the root then sends `TreeStopping` in place of `TreeStopped`. The command waits as
  [a relayed one](relayed-stop-fails-after-failover.md) does.
- **Test.** `stop_returns_before_daemons_exit`.
- **Cost.** With a node that is silent but not yet dead, `stop` takes up to 11 s instead of 1 s.
- **Remaining.** A node that is cut off right after `start`, before its first renewal or rank, has a lease of 20 s, so its idle daemon outlives the
  command (`stop_returns_before_first_lease_ends`, expected to fail). Waiting for that lease would double every unconfirmed stop.

**Later.** [A redesign](../confirmed-events.md) took up what this entry leaves open.
