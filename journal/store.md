# Store layout and transfer

## Problem

Every node holds the whole table (262 MB at the target). First touch of that memory costs about as
much as receiving it, and each page that a rank touches in a get is a fault.

## Layout

One directory word per rank points at its only record, or at its own hash table. A wireup get
touches one word and the record, and hashes nothing. An index inside each block was rejected on
paper: a get would search a node's versions one by one, and `stream` could not publish the records
of a single rank. The price is one insert per record when a fence succeeds.

An owner remembers which nodes hold which of its versions from successful fences, so a fence needs
no exchange of version vectors and a barrier has no O(nodes) bytes.

## First touch

256 MiB into a new memfd in 64 KiB pieces; four alternating runs on a shared 32-core VM, in ms:

| Method | Runs | Works under `F_SEAL_FUTURE_WRITE` |
|---|---|---|
| Copy, one fault per page | 343, 357, 338, 263 | yes |
| `MADV_POPULATE_WRITE`, copy | 314, 339, 304, 274 | yes |
| `MADV_POPULATE_READ`, copy | 336, 289, 289, 247 | yes |
| `fallocate`, `MADV_POPULATE_READ`, copy | 349, 285, 283, 296 | yes |
| **`fallocate`, `MADV_POPULATE_WRITE`, copy** | 296, 244, 287, 230 | yes |
| `pwrite` | 174, 188, 188, 130 | no |
| `pwrite`, then read each page through the mapping | 245, 201, 233, 175 | no |

The daemon reads the pages to relay and index them, so the last row is the fair one for `pwrite`. It
is about 50 ms faster per table, but the seal forbids it, and without the seal a rank could reopen
the descriptor and corrupt its neighbours' values. The seal stays.

## Local puts between incoming blocks

A block is contiguous, and a node receives blocks while its own ranks still put, so in the first
version every put could start a block. An arena for small local records prevents that. At 256 x 64
on one heavily loaded machine (`--radix 256`, `table`), two alternating runs each:

| | Total bytes sent | All entered to decision | Until all verified |
|---|---|---|---|
| Without the arena | 8,698.6 and 8,705.8 MB | 1.67 and 1.03 s | 8.25 and 9.75 s |
| With it | 8,696.4 MB twice | 1.35 and 0.96 s | 7.97 and 8.36 s |

The time differences are within the noise. The arena stays because it bounds the metadata: without
it the worst case at the target is 128,000 blocks, about 9 MB of heap per daemon by calculation.

In all four runs the busiest daemon received the 34 MB table once and sent it twice, and peak memory
was 43 MB. Sending it twice is the cost of one binary tree.

## Mapping and a full store

Ranks and daemons mapped the whole limit. `mlockall` then allocated 16 GiB, and each job took a quarter of `ulimit -v`. A file that grows would have
fixed only the first. Readers now map a prefix and double it, so hash tables moved from the segment's end to among the records.

A table that did not fit was offered again by every later fence. Failing only the fences with new puts was not enough, since a success promises all
earlier puts. The failing fence now gives its puts up, and a rank that shared their block but not the fence fails once too.
