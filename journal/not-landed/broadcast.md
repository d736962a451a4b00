> **Not landed.** CI refused the work that this describes. This is the text that it added to `journal/broadcast.md`; its commits and figures are not those of the product.

or failure handling. It costs a copy in the store, and the report's `fence_1`.
## The second copy

128 MiB to 256 x 64 on 32 two-core VMs; whole command in seconds, alternating with a collected table of that size:

| Variant | Broadcast | Of that, writing the files | Table |
|---|---|---|---|
| The store keeps its copy | 9.16, 7.90 | 3.51, 3.12 | 5.22, 4.57 |
| Each part is freed once it is written (kept; other VMs) | 6.81, 6.03 | 1.14, 1.14 | 6.14, 5.96 |

A VM's first touch of memory takes about 6 s of a core per GB, and the file now reuses the store's pages. That is safe because the fence has succeeded on every node, and a store
never rewrites bytes that it has. A sealed memfd refuses `MADV_REMOVE`, so a store outside the private mount keeps its copy.


## Frames before the job

A node offered its share to neighbours that the job's announcement had not reached, and they dropped the offer. Under TSan, with 24 launches of 20 nodes at once,
16 timed out in 40 s. Sending nothing until the root's transfer request gave none in 144 launches. The timings above and in docs/performance.md predate that.
