# With an outbound firewall on the root's host, a short outage kills every node

The independent tester of the core found it. A stateful firewall rejected the root's new connections, and during an outage of 1 s all nodes were declared crashed.

**Cause.** If every node refuses the root, nobody can confirm it, so the root's refusals sufficed. Its own firewall produces exactly those when it redials stalled links.

**Fix.** A crash resets a node's links. While the root has an established link to a node, that node counts as a possible second reporter.

**Test.** `root_firewall_makes_outage_fatal`. **Cost.** None measured. Such a root cannot redial, so an outage lasts until TCP's next retransmission, and one of about 3 s may still exceed the failure timeout.

A resident tree replaces that root and its jobs carry on. A launcher behind the same firewall can connect to no process, so it returns 125 and wrongly reports that the tree has terminated.
For new commands there, see [its own entry](firewalled-command-reports-lost-tree.md).
