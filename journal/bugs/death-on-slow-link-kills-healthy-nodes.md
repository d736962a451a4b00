# One rank's death congested a slow uplink of the root

- **Found** by a tester, in [the new transport of deaths](../deaths-on-heartbeats.md). At 1.2 Mbit/s and radix 32, healthy nodes died in 6 of 6 runs.
- **Cause.** Each heartbeat repeated up to 16 KiB of announcements that merely lacked a receipt, until the node answered. That delayed the answers.
- **Fix.** A batch has at most 1 KiB plus N / 2 bytes. If the earlier announcements exceed that, the root asks for their receipts first.
- **Attempts.** Sending a batch once per link would need each relay to keep it for links that reconnect. Not built.
- **Test.** The reproducer `deaths/death_on_slow_link_kills_healthy_nodes`.
- **Cost.** A death behind a longer backlog waits for one round trip of the control tree.
