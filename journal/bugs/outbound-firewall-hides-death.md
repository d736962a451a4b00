# A node that cannot open connections hangs jobs and hides its ranks' deaths

The independent tester of the core found it. After a stateful firewall began to drop one node's new outgoing connections, a job printed 5 of 6 lines and never ended, and no survivor learned of the death of that node's rank.

**Cause.** Only the side with frames to send dialed a mesh link, and it dialed its relays too. Heartbeat links are dialed towards the node, so it counted as healthy.

**Fix.** A session that has neither a route nor a TCP connection after 1 s sends a `MeshDialRequest` up the heartbeat links. The root passes it to the peer, which dials. The node drops the request unless the next heartbeat shows both ends responsive, so failures and outages cause no requests.

**Test.** `outbound_firewall_hangs_job` and `outbound_firewall_hides_death`. **Cost.** One new message. Each new link of such a node takes 1 to 2 s.
