# An avoided node stays idle while the queue waits

- **Found** by the independent tester of the operator's tools. After a member had failed on the only free node, unrelated jobs waited for a long job.
- **Cause.** The next member avoids that node, and no job passes one that waits for slots.
- **Open.** No code was tried. If members used an idle avoided node, a broken node would fail most of them. Letting other jobs use it
  changes the documented order, and needs a search of the queue at each admission.
- **Test.** The reproducer `queue/avoided_node_blocks_queue`.
