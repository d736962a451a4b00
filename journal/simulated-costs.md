# CPU time and bandwidth in the simulator

## Problem

Real trees lost healthy nodes after a mass failure, and stopped finishing jobs under repeated pauses. The simulator passed
both, because a frame, a handshake and a megabyte all cost it no time.

## Model

`tests/support/cost_model.hpp`. Each process has two threads, as a daemon has, and each thread a queue of link events. A packet costs
each end 0.1 ms, a frame 5 us, a byte 1 ns and a TLS handshake 0.4 ms. Eight processes share two CPUs and 70 MB/s in each direction.
The packet cost and the bandwidth are those of the test VMs, and the handshake that of [tls-links.md](tls-links.md). The frame and byte costs are estimates.
No value was adjusted after the first run.

Options that were rejected before they were built:

- One FIFO per network interface. A heartbeat would wait behind all bulk data, which TCP does not do. Busy connections share the interface equally instead.
- Delaying each event by its thread's backlog at its arrival. A handler's sends would then leave after the whole backlog, not after the handler.
- Charging the host's real CPU time for each handler. It would include the algorithms' own cost, but a seed would no longer repeat its run.

So the model does not see an expensive loop within a handler, nor the ranks' CPU time. Timers do not wait for queued events, which is the worse order for timeouts.

## Result on 6355b8a3's protocols, seed 1

| Case | Simulated | Real processes |
|---|---|---|
| `freeze-three-quarters --nodes 2000` | The root opens 6,149 links and is busy for 4.75 s; healthy nodes are declared dead | 10,000 connections; 475 of 500 healthy nodes lost |
| `busy-pauses`, 160 nodes | No job ends for 10 s; each view resends the log, 10 MB | No job ends for 58 s |
| `busy-freezes`, 160 nodes | No job ends for 10 s; the root sends 110 MB per view | At 200 nodes, a death takes 11.7 s and the root passes 4 GiB |

Runs without a cost model have the same digests as before.
