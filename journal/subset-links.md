# Links of fences over subsets

## Problem

A transfer's neighbours are a function of its participating nodes, and links stay open. Fences over many
different sets therefore connected every pair of nodes. Three simulated schedules with hundreds of
subsets exceeded the limit on connections without any fault (`stream` 40739 and 7033259, `crash-root` 7005025).

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Choose neighbours by node index, so that similar sets share them | No bound: fences over pairs still need every link. |
| Close idle links | Bounds the sockets, but a program that cycles through its sets pays the handshakes again in every cycle. |
| The mesh's existing relays | They may drop frames, so a sender looks for another route when one is slow. A paused relay would cause new connections and resends. |
| Forward every subset's data | Ensemble members, rows and columns are few and carry much data; they would pay for the hops. |
| **Direct links for the job and a node's first four sets; forward the rest** | Built. |

Forwarded frames travel inside the lossless bulk sessions at index distances of 4^k. Only a death on the
route loses one, so the session from end to end resends nothing in a pause. A route never passes its
destination. That takes more hops than signed digits would, but keeps it off the nodes of adjacent jobs.
Sets that differ only in dead nodes count as one, or five deaths would move a job's main fence to the
forwarded channel.

## Measurements

32 local nodes, a fence over each of the 496 pairs, values of 300 kB. Three alternating runs on a shared
32-core VM:

| | Connections opened | Bytes sent | Whole job | Largest daemon |
|---|---|---|---|---|
| Direct links only | 734, 744, 779 | 301 MB | 477, 381, 366 ms | 20.2 MB |
| Forwarded after four sets | 247, 246, 262 | 890 to 900 MB | 445, 486, 419 ms | 21.5 MB |

## Costs

- The data crosses three links on average here, and by calculation about seven at 2,000 nodes.
- A silent node that does not participate can delay a forwarded fence until its verdict.
- A forwarding node has no flow control of its own. It holds at most what the transfers through it have in flight.
- The bound is per job. The jobs of a resident tree can still accumulate links.
