# Compression of fence data

## Problem

Contact data of different ranks is similar, but the headline benchmark is random and must not pay.

## Decision

LZ4 per chunk, between machines only. The owner tests each slice once and marks it, so a relay never
tries incompressible data. Relays compress again from the segment. Keeping the compressed form beside
it was rejected on paper, because it breaks the limit of one table per daemon. zstd was not tried.

64 KiB of UCX worker addresses (from 400 processes on one machine with only a loopback interface)
shrink 4.3 times, in 52 us, and expand in 11 us. The test of 64 KiB of random bytes takes 8 us. Addresses
from many machines will compress less.

## Measurements

16 network namespaces x 16 ranks, a 19 MB table; median and range of 5 alternating runs, from the puts
to the end of the fence, in ms:

| Data | Links | Without | With | MB sent without, with |
|---|---|---|---|---|
| UCX addresses | 100 MB/s | 251 (232-256) | 104 (98-108) | 287, 68 |
| UCX addresses | unlimited | 124 (117-136) | 108 (104-112) | 287, 68 |
| random | 100 MB/s | 245 (242-259) | 246 (244-254) | 287, 287 |
| random | unlimited | 121 (116-137) | 115 (107-144) | 287, 287 |
