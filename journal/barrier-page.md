# Barriers through shared memory

## Problem

A barrier at 256 x 64 on one machine should be twice as fast as any peer's. The first measurement, at
64 x 64 on an overloaded machine, gave 31 ms against 36 ms for Hydra 5. In a profile the daemons had 40% of
the time, the ranks' system calls 34% and their user code 20%, with no hot function: each rank costs a
request and a reply on its socket, in a process whose caches are cold.

## Design

Ranks enter a repeated barrier in a page that they share with the daemon, and sleep on one futex.

- Only the first and the last rank of a node wake the daemon. Without the first, the daemon would not
  know of the fence, and could not fail it before all have entered.
- A blocked rank must still take in messages, so the daemon publishes how many frames it has sent.
- Failures use the socket, so that they keep their order with the dead set.
- The page is requested at the second repetition, so a wireup pays nothing for it.

## Measurements

`bench/compare_peers.py 256x64:barriers` on an idle 32-core VM, alternating; ms.

| | Runs |
|---|---|
| Sockets (3101e8b) | 37, 42, 43 |
| Page (b4bbb39) | 28, 28, 26 |
| Hydra 5 | 100, 101, 102 |
| Hydra 4 | 113 |

The first measurement was misleading, and so is the message of b4bbb39: on an idle machine the sockets already
met the goal. The page stays because it gains 1.5x, and 1.7x for 16 x 64 on two cores (32 against 19 ms).
