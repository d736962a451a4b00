# A running tree could not add nodes after its installation had moved

A tester found it. `nodes add` from the new path failed with "cannot execute OLD/bin/banyan".

**Cause.** The command used the path in the tree's options, and an agent the path from its own start.

**Fix.** On one of the tree's hosts, `nodes add` uses its own path if the tree's has no file with its content. Always using its own
was rejected: a command on a workstation may have a path that the nodes lack. An agent whose path is gone asks the kernel again.

**Test.** The reproducer `moved_prefix_fails_nodes_add`, and `test_agent_survives_a_move_of_its_executable`.

**Cost.** Two reads of the executable if the paths are different files.
