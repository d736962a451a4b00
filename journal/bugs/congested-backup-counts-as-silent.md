# Congestion made the backup count as silent

A tester found it. 96 readers behind a port of 10 Mbit/s lost the job while the backup sent at the link's rate.

**Cause.** The backup sent all replies at once, and some connections starved in TCP's backoff for 8 s.

**Fix.** `ReplyQueue` serves links in order within a window, and probes the queued ones. The first attempt released a link's bytes from the window after 0.5 s without an acknowledgement, for paused readers. That failed: on the slow path every link looked paused, and the port dropped 12,769 of 37,920 packets. Now a link leaves the window only while no link has a retransmission timeout. The port then dropped 4,957 of 53,750.

**Test.** The reproducer `congested_backup_counts_as_silent`, and `RepliesHaveAWindowThatPausedReadersLeave`.

**Cost.** One acknowledgement per 128 KiB or 20 ms of replies.
