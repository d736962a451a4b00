# A step's ranks got the GPUs and TMPDIR of the script's host

A tester found it. Ranks on the second host had the first host's UUIDs.

**Cause.** The inner launcher took the values of the script's node for the user's.

**Fix.** It restores the user's environment and the original launch host ([variable-origins.md](../variable-origins.md)).

**Test.** The reproducer `step_ranks_get_script_node_gpus`.

**Cost.** See that file.
