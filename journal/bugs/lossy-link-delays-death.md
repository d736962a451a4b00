# Lossy paths delayed a death beyond 10 s

The independent tester of request histories found it: with 55% loss between pairs of nodes. After the first fix, CI saw a fence's error take 10 s.

**Cause.** A link that makes some progress never fails, so no relay replaced it.

**First fix.** That of [bug-idle-blackholes-delay-rank-death](idle-blackholes-delay-rank-death.md). It left a tail of up to 8.8 s in 60 runs. Reading the code and tracing a simulated pair showed these gaps; which of them CI met is unknown.

- Only control sessions looked for a stall, at one instant, and not again while any frame was acknowledged.
- Only the oldest unacknowledged frame counted as overdue. If that had arrived, the others were resent on the stalled link.
- A session that waited for a new link's handshake or probe looked for no relay.
- An abandoned link was closed gracefully. For up to 5 s its kernel acknowledged the peer's frames, which were dropped.
- A link counted as stalled only after a retransmission, which an inflated round-trip estimate postpones.

**Failed attempt.** The same bypass on every channel: see [bug-bypass-resends-data](bypass-resends-data.md).

**Fix.** Control sessions, and bulk sessions with a small backlog, poll for a stall until all frames are acknowledged, and abandon the link if a relayed answer shows that any frame is missing. A lost route, an unanswered handshake and an overdue retransmission count as stalls. An abandoned link is reset.

| Longest delay | Before | After |
|---|---|---|
| The reproducer (60 and 160 runs) | 8.8 s | 1.8 s |
| 70% loss between one pair, 3 runs: a message | 12.2 s | 0.5 s |
| The same: a streamed fence | 12.2 s | 2.9 s |
| The same: output | 14.0 s | 1.3 s |

**Not fixed.** The launch's links have no relays: with 55% loss between the root and one host, 4 of 6 launches failed with 125 and named that host (`lossy_path_fails_launch`, expected to fail). A command relays only if it cannot connect: with 55% loss to the root, 12 of 12 succeeded, the slowest after 18.5 s.

**Test.** The reproducer, `BypassesAStalledLinkThatTheTransportDoesNotFail`, `LossBetweenAPairDelaysNoFrameForLong`, `MeshLinkIsStalledIfItsClientHelloIsUnacknowledged` and `AbortResetsALinkAheadOfItsQueuedFrames`. The overdue retransmission has no test of its own.

**Cost.** One `getsockopt` per 0.2 s and session with unacknowledged frames. Those bulk sessions dial two relays after 0.4 s of an outage, instead of about 2 s.
