# Members that share nodes exhausted the backup's descriptors

A tester found it. 12 members on 128 nodes could not all connect after a loss of nodes.

**Cause.** The backup checked for one descriptor per node, but each job of a node had its own link.

**Fix.** A node has one link per backup, which its jobs share.

**Test.** The reproducer `backup_lacks_descriptors_for_members`.

**Cost.** None.
