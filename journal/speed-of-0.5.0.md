# The speed of 0.5.0 on VMs

## First set: the questions

One machine has neither a tunnel nor machines of unequal speed, and holds a fifth of the ranks. So these need the work rig of 250 two-core VMs, with an 8-core launch host for 16,000 nodes:

1. Do all survivors of a frozen quarter of 16,000 x 8 know the deaths within 6 s, now that [deaths travel with the heartbeats](deaths-on-heartbeats.md)?
2. Where does the time of the fixed code go at 2,000 x 64, beside the release and `floor-probe`?
3. Why does a slow machine pay four times the median for misses, but only twice for the table? A patched build counts frames, timeouts and hedges per daemon.
4. Why does one node need 11 s for a table that plain TCP delivers in 1.1 s?

## Second set: the questions

The patched build of the first set read its switches from the wrong environment, so its variants all ran the defaults. The same rig must answer:

1. Do more holders, other batch rules or an earlier avoidance of slow holders shorten the gets of `sparse`?
2. Does [the table on the gateway](read-patterns.md) keep every read pattern near `collect`, and which window suits it?
3. Which window and priority fill the backup's link?
4. With 32 nodes per machine, as on the full rig, is one gateway faster than four?
