# A blackholed path between the root and a script's node ended its step

A tester found it. The tree relayed around it, but the root killed the step after 30 s.

**Cause.** A step's launcher has a link of its own, and knew no node that could relay it. A cold tree's daemons served no clients.

**Fix.** The reservation file lists up to 16 other nodes, and every daemon that listens runs the `RootDirectory`.

**Test.** The reproducer `blackholed_root_path_ends_step`.

**Cost.** The file has the nodes that were live when the script started.
