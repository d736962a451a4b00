# The throttle of bulk updates delayed single jobs, and ignored sizes

**Found by** the developer who wrote a deterministic test for [the throttle](kill-of-full-queue-delays-death.md). No release had it. While a node was silent:

| How it showed | Cause | Fix |
|---|---|---|
| 400 members with a variable of 20 KB each made a log of 8 MB, which a failover sends on every link. | Both limits counted entries. | The root also throttles at 512 KiB of durable entries, and a submitter's window also ends at 256 KiB. |
| The kill of one queued job waited for the node's death. | It queued behind the bulk updates. | The first 16 aborts of a link are not throttled. |
| A launcher's SIGTERM reached the running members only after the node's death. Also seen on a real tree of 5 nodes. | The aborts queued behind the unsent `JobSpec`s. | Other requests overtake those, and the submitter itself ends an aborted job that it has not sent. |

**Test.** The simulation `bulk-requests`, which failed for each of the three.

**Cost.** A member that was interrupted before its submission is in the launcher's report, but not in `jobs` or the event log.
`stop` with a large queue still waits until a silent node answers or is dead.
