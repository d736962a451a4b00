# Behind a rejecting firewall, a running tree counted as ended

- **Found** by a developer, in the code. With a copy of the tree file, `status` said "is not running", and `stop` on one of the tree's hosts returned 0 while the tree ran on.
- **Cause.** A firewall's reset looks like a closed port, and these commands could not see the queue store.
- **Open.** No fix was tried.
- **Test.** The reproducers `firewalls/firewalled_command_reports_no_tree` and `firewalls/firewalled_stop_on_node_leaves_tree`.
