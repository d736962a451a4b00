# Open: a pause during `stop` causes many connections

The simulator found it: `resident-pause`, seed 62000034, exceeds its limit of 365 connections at 11 nodes.

**Cause.** The subtree of the paused node has not heard of `stop`, and starts a candidate. In each round that dials the nodes that have exited, directly
and through a helper. It gets no majority, and ends when the pause does. No job is affected.

**No attempt yet.** Fewer dials of refusing nodes would change how crashes are confirmed.

**Test.** `simulation_expected_failure_62000034`.
