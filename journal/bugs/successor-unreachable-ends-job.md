# A successor that the launcher cannot reach ends attached jobs

The independent tester of request histories found it: with one blackholed path, a pause of the root of 1.5 s ended the job 15 s later.

**Cause.** The lowest node hosts the successor, and clients had no relay: daemons only told them the root's address.

**Fix.** If the root that the nodes name answers no connect for 0.8 s, each query also asks the node to forward the link. A root that is
only busy answers connects, and in an outage no node names a root, so neither causes relays. The client service's own flow control bounds what a
relay holds. A relay exits before the root reports the end of `stop`, so there the refusal of every node confirms it; if a node is silent
too, `stop` returns 125 and keeps the renamed tree file, as for any silent host.

**Failed attempt.** The first version never tried a relay, because `LocalLinkTransport` did not pass `is_link_stalled` on.

**Tests.** `successor_unreachable_ends_job` and `commands_need_direct_root_path`, which both fail without the fix.

**Cost.** Two descriptors per relayed command, for at most 16 per daemon.
