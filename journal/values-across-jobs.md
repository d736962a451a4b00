# How long another job's values stay

**Problem.** One flag per job decided whether its values outlived it. Any disconnection cleared it, so fenced values were lost in two ways, and no death did, so a loop of respawns filled the limit.

| Option | Verdict |
|---|---|
| Keep all values until the reader's job ends | A pool that spawns for weeks reaches the limit |
| Free a connection's values with its other job | A reader learns of a death up to 10 s late, and Open MPI reads contact data lazily |
| Evict any ended job's values under pressure | A successful fence's value could disappear without any call of its reader |
| Fences and groups hold them. A disconnection ends the fences among its members. An ended connection's values are evicted under pressure | Chosen |

The retention is computed once, when the other job is removed, from the sets that the node's ranks have passed.

Open MPI disconnects with `PMIx_Fence`, without directives, over the ranks of the communicator. A program's own such fence among connected ranks has the same arguments, and still counts as a disconnection.
The connection may already have ended, because a duplicate of a communicator is disconnected too. Requiring an open one would have kept those values for ever.
