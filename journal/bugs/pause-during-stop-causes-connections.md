# A pause during `stop` causes many connections

The simulator found it: `resident-pause`, seed 62000034, exceeds its limit of 365 connections at 11 nodes.

**Cause.** The subtree of the paused node has not heard of `stop`, and starts a candidate. In each round that dials the nodes that have exited, directly
and through a helper. It gets no majority, and ends when the pause does. No job is affected.

**Fix.** A process whose child has not confirmed the stop after 0.4 s sends the order to that child's children too, before they start an election.
Fewer dials of refusing nodes would have changed how crashes are confirmed. Two paused nodes in a row still hide their subtree.

**Test.** After a change of the simulator's schedules that seed had no fault any more. Seeds 62000218, 62011444 and 62021774 were the first failures of three
searches, and pass with the fix.
