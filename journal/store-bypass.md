# Gets that bypass a full store

## Problem

A fence over a table that exceeds a node's store could succeed, and a later get then failed with `BANYAN_ERR_LIMIT_EXCEEDED`, or ended an MPI job. That broke the promise that
every key is readable after a success. It needed `--fence-data stream`, or [several nodes per machine](default-fence.md#a-table-past-the-limit) that together read most of the machine's memory.

## Invariant

A fetch has no status. It completes with the records in the store, or with `RecordCopies` on the daemon's heap, and a reader takes the later put of the two.

| Part | Bound |
|---|---|
| Copies that are being assembled or were just read | 4 MiB per stream, or one rank's records. Further fetches wait in order, and request their records again |
| Replies that wait for a reader | One value per libbanyan rank, one get per PMI-1 rank, and eight ranks' data per PMIx client |
| Fetched records in the store | Half of its limit, and the machine's share as before. They could take all of it, which refused the next put |

libbanyan keeps the value that it has read, and no other record of its owner. The segment's flag for stale ranks became a counter, so the rank knows without a request that its copy is
still the latest. It copies each put once, however many fences follow.

Relays were already right: one that cannot cache a reply refuses, and the requester asks a holder. The backup's replies take the same path as a holder's. Prefetches still stop at a full store.

## A node that is alone on its machine

The default streams an oversized table only if it fits a machine's other shares, and the vote took the lowest of those. A lone node has none, so one spare on a machine of its own would have failed the
fence of a million ranks. A reviewer found that by reading. No get depends on that memory any more, so the vote now takes the highest. For the list of blocks, which lets nodes reserve the table,
it takes the lowest limit: the spare would otherwise make the root send 512 KB to each of 16,000 nodes.

## Options

| Option | Result |
|---|---|
| Refuse every fence whose table does not fit each store | A million ranks on shared machines could not start. It is what a library of 0.3.0 gets by default, because it cannot take a copy |
| Hand all of the owner's records to the rank | A rank would keep values that it never reads, and they can exceed a frame |
| Keep no complete copy in the daemon | A rank that reads k keys of an owner would fetch all its records k times. Copies now stay for 1 s, within the same 4 MiB |
| A second request after a failed fetch | No change to the fetch, but two round trips per get, and each reader could forget it |
| Spill to a file | A node may have no disk |

## Cost

An earlier entry rejected private copies because they need the same memory, and turn an error into an OOM kill. That remains true of a libbanyan program that reads more than its machine
holds, and ranks of a node no longer share such values. But that memory is the program's own, and PMI-1 and PMIx need none.

A get that fits the store does what it did, except that its request carries the key.
`sparse` at 96 x 64 took 13.9 to 15.1 CPU seconds, against 14.1 to 14.5 before, in three alternating launches on a loaded machine.
