# The bypass of stalled links multiplied traffic and memory

The independent tester of links found three regressions of [bug-lossy-link-delays-death](lossy-link-delays-death.md):

- Through a congested port, 22 MB of output took 35 s instead of 21 s, and the root received 38 MB.
- With 8% loss at one node, a 16 MB value took healthy daemons to 237 MiB instead of 43 MiB.
- With 8% loss between two nodes, up to 37 MB of their messages crossed the root.

**Cause.** One retransmission timeout made a session of any channel resend its whole backlog through a relay, which might be the root. When the direct link reconnected, the lost route counted as a stall, and a second relay got another copy.

**Failed attempt.** A size limit alone. Flow control keeps messages below it, so 63 senders to one congested node still sent 64 MB instead of 38 MB.

**Fix.** Only the control channel and the bulk channel, which carries fences, bypass a stall. The bulk channel does so with at most 256 KiB and no messages retained, and does not probe the root for it. A lost route counts as a stall only within that size, on the control channel too.

**Test.** `StallResendsNoOutputOrLargeBacklog`, `StallSendsOnlyControlFramesThroughTheRoot` and `congested_link_repeats_output.py`. The script for memory took up to 70 s and had a narrow margin, so the first unit test replaces it.

**Cost.** As before the bypass, heavy loss between a pair can delay messages and output by over 10 s. That is open: `lossy_link_delays_messages.py`.

`lossy_link_sends_messages_through_root` was removed before its first CI run: on the fixed code 1 of 15 runs came within 15% of its limit. A link that fails under its random loss may rightly use the root, so the script could not tell that from the bug.
