# Spare nodes

A hung host should cost about a second, and no rank may start twice.

- **Start a spare when a host fails** (not built). The replacement adds a whole spawn after the
  timeout, and the spare may itself be bad.
- **Commit the first N daemons that call back** (not built). A hung host costs nothing, but spares
  would displace healthy hosts in every launch, and placement would vary.
- **Start the spares with everything else, and substitute at the commit** (chosen). Ranks run only on
  incarnations that the table names, so a replaced host that answers late exits.

The root decides that a host hangs when callbacks have ceased for 0.8 s. An incomplete subtree used to
report once per 250 ms and level, which could look like such a gap, so with spares it reports after
25 ms. In simulation, 60 nodes with one refused and one hung host commit in under 1.7 s at each of 60
positions, under both spawn models.

Programs are checked after the commit, in the job's own prepare round, which is too late to replace a host
with a stale mount. With spares the starter therefore checks the paths before it calls back.

## A daemon that freezes after its callback

The root used to commit such a daemon if the other hosts finished first. It then forwarded no table, so
the launch lost its whole spawn subtree. Otherwise its replacement took 4 s.

A tree with spares or members now runs one confirmation round before the commit; other trees pay nothing.
The root evicts a silent daemon once callbacks have ceased, but only if the spares cover every host that is
silent or still awaited: otherwise a pause of 3 s could fail a launch. The orphans are spawned again as
subtrees, where the root used to spawn each itself.

In simulation, 60 nodes with one slow host (400 ms) and a frozen daemon at each position commit in 1.76 to
1.97 s with serial spawns, and in 1.25 to 1.51 s with overlapping ones.
