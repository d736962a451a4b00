# Ranks for `localhost` ran on a compute node

The independent tester of launches found it: it showed from about 12 hosts with agents.

**Cause.** Whichever daemon was the node's parent resolved the name.

**Fix.** The root spawns such nodes itself, and gives them to no child. Substituting the launch host's name would need ssh from compute nodes to it.

**Test.** The reproducer.

**Cost.** None.
