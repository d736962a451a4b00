# Telling an unreachable host from a paused process, and recovering a session

## Problem

A blackholed link must be given up after about 2 s, so that a detour fits the 10 s deadlines. A
daemon that is paused for 3 s, or a congested link, must cause no reconnect and no resent frame.

## Detection

Considered and not built: `TCP_USER_TIMEOUT` also expires while the peer advertises a zero window,
which is what a paused daemon does under bulk traffic; application pings cannot tell a pause from a
blackhole at all.

Built: `TCP_INFO` is sampled 1 s after a write, and every 250 ms once the kernel is retransmitting.
A link is unreachable when no byte has moved in either direction and the kernel's own
retransmissions or probes went unanswered. Counting retransmissions scales the timeout with the
round trip and discounts pauses of the observer.

| Case, on loopback | Result |
|---|---|
| Socket filter drops data, or the SYN | closed after more than 1.4 s and less than 3.2 s |
| Peer stops reading for 4.5 s with 16 MiB queued, or during a handshake | stays open |
| 20 links, 42 MB through one 50 Mbit/s `tbf` queue of 500 ms, MTU 1,500 | none closed |
| The same with 1% random loss (443 packets dropped) | none closed |

Long fixed delays were not tested: the test kernel has no `netem`.

## Recovery

Relays keep no state. Carrying a detour over the relay's own reliable sessions was rejected on
paper: the relay's session to a dead peer would look for relays in turn. Instead the sender probes
end to end, and resends only what an answer shows to be missing. In simulation, 1,000 alternating
requests and replies cost under 60 extra frames, and a session to a lost machine opens at most 20
links in the whole cluster during the 5.5 s before the verdict.

## Failures on the way

- Returning from a relay to a healed direct link resent one frame that was not lost. The answer to
  an earlier periodic probe had been taken for the answer to the last one. A session without a route
  now waits for an answer that covers everything it sent, or that proves a loss.
- Seed 18 of the random fault test hung. The ClientHello had been acknowledged and the server's reply
  lost, so the client had nothing outstanding and waited forever. The real transport enables TCP
  keepalive during a slow handshake, but `Transport` does not promise that, so a session now abandons
  a connect after 10 s.
