# Late acknowledgements opened links after a mass failure

- **Found** in a run on VMs, which opened 178,000 connections after a quarter of 16,000 nodes froze.
- **Cause.** For 5.5 s after a death, a control frame that was unacknowledged for 0.5 s probed through two new relays, although receivers delay
  acknowledgements by 0.4 s.
- **Fix.** A working link, whose peer's kernel acknowledges, causes no probe. A death that waits on such a link arrives with the heartbeats. See [the
  design](../deaths-on-heartbeats.md).
- **Test.** `OpensNoLinkForAPausedPeerAfterADeath`, which replaces `BypassesASlowLinkToARunningPeerAfterADeath`: that test required the dials.
- **Cost.** Votes and reports stay on a slow link that makes progress.
