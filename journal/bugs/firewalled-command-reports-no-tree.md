# Behind a rejecting firewall, a running tree counted as ended

- **Found** by a developer, in the code. With a copy of the tree file, `status` said "is not running", and `stop` on one of the tree's hosts returned 0 while the tree ran on.
- **Cause.** A firewall's reset looks like a closed port, and these commands could not see the queue store.
- **Fix.** Refusals count as the tree's end only with other evidence: a confirmed stop, a stop or claim in the original store, or a tree that is wholly on this host. Otherwise commands
  name both possibilities, `wait` returns 123, `log --follow` returns 125, and `stop` must claim the store. Being a host of the tree is no longer evidence.
- **Rejected.** To test whether this host's daemon still listens: the firewall may have caused that daemon's death, while the others run.
- **Cost.** Where the store cannot be claimed, the file of a dead tree with other hosts must be removed by hand.
- **Test.** The reproducers `firewalls/firewalled_command_reports_no_tree` and `firewalls/firewalled_stop_on_node_leaves_tree`.
